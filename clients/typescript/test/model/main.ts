// Prints how each story ended, for model_test.go. Its arguments are the first seed and how many to play.

import { cases } from "./cases.js";
import { devices } from "./devices.js";
import { Model } from "./draws.js";
import { former } from "./former.js";
import { names } from "./names.js";
import { payrolls } from "./payrolls.js";
import { retired } from "./retired.js";
import { Scene } from "./scene.js";
import { Time } from "./time.js";

declare const process: { argv: string[] };

const endings: Record<string, string> = {};
const seen: Record<string, number> = {};

async function play(name: string, seed: number, story: (time: Time) => Promise<void>): Promise<void> {
  const time = new Time(seed);
  endings[name] = await time.run(story(time)).then(
    () => "",
    (error: Error) => error.stack ?? String(error),
  );
}

function saw(what: string): void {
  seen[what] = (seen[what] ?? 0) + 1;
}

const [first = 0, count = 0] = process.argv.slice(2).map(Number);
const stories = Object.entries({ ...cases, ...devices, ...former, ...names, ...payrolls, ...retired });
for (const [name, story] of stories) await play(name, 0, (time) => story(new Scene(time)));
for (let seed = first; seed < first + count; seed++) await play(`seed ${seed}`, seed, (time) => new Model(time, saw).run());
console.log(JSON.stringify({ endings, seen }));
