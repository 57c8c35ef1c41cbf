// Puts the client where the scripts of the Go tests can reach it.

import * as kestrel from "../src/index.js";
import { checkAssertion } from "../src/passkey.js";
import { answer } from "./vectors.js";

Object.assign(globalThis, { kestrel, answer, checkAssertion });
