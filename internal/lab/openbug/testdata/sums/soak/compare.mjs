import fs from 'node:fs';
const [a,b]=process.argv.slice(2).map(f=>JSON.parse(fs.readFileSync(f)));
const n={};const inc=k=>n[k]=(n[k]??0)+1;let shown=0;
a.forEach((g,i)=>{ if(JSON.stringify(g.map(s=>[s.what,s.was]))!==JSON.stringify(b[i].map(s=>[s.what,s.was])))return inc('story differs');
let only=false;g.forEach((s,j)=>{if(s.was!=='committed')return;const x=s.is!=='final',y=b[i][j].is!=='final';inc(`first:${x?'lost':'ok'} second:${y?'lost':'ok'}${x?' before upgrade: '+s.before:''}`);if(x&&(!y||s.before==='reverted'))only=true});
if(only&&shown++<5)console.log(i,'\n'+g.map((s,j)=>`  ${s.what} ${s.was??''} | ${s.before??''} -> ${s.is??''} | ${b[i][j].is??''}`).join('\n'))});console.log(n)
