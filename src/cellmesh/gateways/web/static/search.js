// Matches a typed query against the fields of a radio or a message.

const isNumber = (token) => /^\d/.test(token);

/** Split into words, numbers and symbols, without case, accents or leading zeros. */
function splitTokens(text) {
  const foldedText = text.normalize("NFKD").toLowerCase().replace(/\p{M}/gu, "");
  const tokens = foldedText.match(/\d+|\p{L}+|[\p{N}\p{S}]/gu) ?? [];
  return tokens.map((token) => token.replace(/^0+(?=\d)/, ""));
}

/** A number or a single letter qualifies the token before it, as in "crew 7" and "div a". */
function splitPhrases(query) {
  const phrases = [];
  for (const token of splitTokens(query)) {
    if (phrases.length && (isNumber(token) || token.length === 1)) phrases.at(-1).push(token);
    else phrases.push([token]);
  }
  return phrases;
}

function matchesToken(token, queryToken, indexInPhrase) {
  if (isNumber(queryToken)) return token === queryToken;
  return indexInPhrase ? token?.startsWith(queryToken) : token.includes(queryToken);
}

const containsPhrase = (tokens, phrase) =>
  tokens.some((_, startIndex) =>
    phrase.every((queryToken, index) => matchesToken(tokens[startIndex + index], queryToken, index)),
  );

/** Return a predicate on a list of strings or nulls: each phrase of `query` is in one of them. */
export function createMatcher(query) {
  const phrases = splitPhrases(query);
  return (fields) =>
    phrases.every((phrase) =>
      fields.some((field) => field && containsPhrase(splitTokens(field), phrase)),
    );
}
