// Finds what a pasted text asks for. Mail and chat wrap long IDs, quote them, and put invisible marks in them.

// A shorter run of hex digits may be a word, an amount or a time.
const shortestHash = 12;

export const bare = (typed) => typed.replace(/[\s\p{Cf}\p{Quotation_Mark}`,<>()]/gu, "").replace(/^(0x|#)|[.;]$/gi, "").toLowerCase();

// unquoted is for a deposit's ID, which keeps its case and may have any sign inside it.
export const unquoted = (typed) => typed.replace(/\p{Cf}/gu, "").replace(/^[\s\p{Quotation_Mark}`<([]+|[\s\p{Quotation_Mark}`>)\].,;]+$/gu, "");

// hashesIn returns the runs of 64 hex digits, whole or wrapped. partial says that the text has a piece of another too.
export function hashesIn(typed) {
  if (/^[0-9a-f]{64}$/.test(bare(typed))) return { hashes: [bare(typed)], partial: false };
  const [hashes, loose] = [new Set(), []];
  for (const wrapped of typed.toLowerCase().replace(/\p{Cf}/gu, "").match(/[0-9a-f]+([\s>]+[0-9a-f]+)*/g) ?? []) {
    const pieces = wrapped.split(/[\s>]+/);
    pieces.forEach((piece, first) => {
      let joined = piece;
      for (let next = first + 1; joined.length < 64 && next < pieces.length; next++) joined += pieces[next];
      if (joined.length === 64) hashes.add(joined);
      // Digits alone are a reference or a time, unless they are marked as cut short.
      if (piece.length >= shortestHash && (/[a-f]/.test(piece) || new RegExp(`${piece}(…|\\.\\.)`).test(typed))) loose.push(piece);
    });
  }
  return { hashes: [...hashes], partial: loose.some((piece) => ![...hashes].some((hash) => hash.includes(piece))) };
}
