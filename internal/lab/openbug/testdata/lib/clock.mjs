import { WORK, exec, fs, must, until } from './machines.mjs';
// restartWithClock gives one member a wall clock that is off by so many seconds. See clock.c.
export async function restartWithClock(member, seconds) {
  const source = new URL('clock.c', import.meta.url).pathname;
  fs.writeFileSync(WORK + '/clock.map', 'LINUX_2.6 { global: __vdso_clock_gettime; local: *; };');
  await must(exec('cc', '-O2', '-shared', '-fPIC', '-nostdlib', '-fno-stack-protector', `-DOFFSET=${seconds}`, `-Wl,--hash-style=both,--version-script=${WORK}/clock.map`, '-o', WORK + '/vdso.so', source));
  await must(exec('cc', '-O2', '-shared', '-fPIC', '-o', WORK + '/loader.so', source));
  await member.stop();
  Object.assign(process.env, { LD_PRELOAD: WORK + '/loader.so', WRONG_CLOCK: WORK + '/vdso.so' });
  member.start();
  delete process.env.LD_PRELOAD;
  await until('the member votes', 60, () => member.ready());
}
