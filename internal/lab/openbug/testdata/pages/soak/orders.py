#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'rig'))
from rig import *

def check():
    net = Net(flags=['--block-interval', '300ms'])
    net.signal(signal.SIGSTOP, 3)
    A=net.apis; mixes={'one':[A[0]],'hung':[A[3],A[0],A[1]],'dead':['http://127.0.0.1:7098',A[0],A[1]],'dead2':['http://127.0.0.1:7098',A[0]]}
    def go(i,m,nodes):
        w=Wallet(net,i,nodes,quiet=True); a,b,c=payees(net,3); pg=Page(net,w,nodes,True)
        def r(d,*x):
            t=time.time();p=d.run(*x,'--timeout','25s');print(m,[str(y)[:12] for y in x],p.code,round(time.time()-t,1),p.err.strip()[-170:] if p.code else '',flush=True)
        def t(x):
            t=time.time();print(m,'TS',x[:50],pg.run(x),round(time.time()-t,1),flush=True)
        d=ago(5); r(w,'pay',a,100,'--id','x','--placed',d)
        t(f'wallet.pay({{key:"t",placed:new Date("{d}"),to:"{a}",amount:100n}},"final",within(20))')
        if m=='dead2': return
        o=Wallet(net,nodes=nodes,like=w,quiet=True)
        r(o,'pay',a,100,'--id','x','--placed',ago(60)); r(o,'pay',a,100,'--id','x'); r(o,'pay',a,100,'--id','x','--placed',d); r(o,'pay',a,100,'--id','y'); r(o,'pending')
        t(f'wallet.pay({{key:"x",to:"{a}",amount:100n}},"final",within(20))');t(f'wallet.pay({{key:"x",placed:new Date("{d}"),to:"{a}",amount:100n}},"final",within(20))')
        for z in w,o: z.sheet('s.csv',[(b,10,1),(c,20,2)])
        r(w,'pay','--file','s.csv','--name','ma\u0308rz ');r(o,'pay','--file','s.csv','--name','m\xe4rz');r(o,'cancel','--name','ma\u0308rz')
        print(m,[net.balance(x) for x in(a,b,c)])
    ts=[threading.Thread(target=go,args=(i,*x)) for i,x in enumerate(mixes.items())]
    [x.start() for x in ts];[x.join() for x in ts]
    return False,''
main(check, typescript)
