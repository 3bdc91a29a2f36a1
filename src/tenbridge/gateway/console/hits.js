// A list of hits.

import { createAccessActions } from "./access-action.js";
import { createBadge, createButton, createMetadata, createText, setChildren } from "./dom.js";
import { createFeedbackControl } from "./feedback.js";

const PREVIEW_LENGTH = 420;
// A further page reuses the items of the earlier ones, which keep their feedback and expanded text.
const itemsByHit = new WeakMap();

/** `nameIdentifiers(hit)` is given if the hits hold an identifier, and returns its text or an element. */
export function createHitList(hits, query, identity, ranking, nameIdentifiers) {
  const createAction = createAccessActions();
  for (const hit of hits) {
    if (!itemsByHit.has(hit)) itemsByHit.set(hit, createHit(hit, query, identity, ranking, nameIdentifiers, createAction));
  }
  return createText(
    "ol.card.list.hits",
    hits.map((hit) => itemsByHit.get(hit)),
  );
}

function createHit(hit, query, identity, ranking, nameIdentifiers, createAction) {
  const isOwn = hit.site === identity.site;
  const holding = nameIdentifiers && ["Holds ", nameIdentifiers(hit), " in its text or in a field. "];
  const names = Object.entries(hit.matched_names ?? {}).map(([name, kind]) => `Name: ${name} (${kind})`).join(", ");
  // An identifier in a field or in another spelling is no scored word.
  const hasMatches = ranking === "hybrid" && !names && (!holding || hit.matched_terms?.length > 0);
  return createText(
    "li",
    createText(
      "div.row",
      createBadge(isOwn ? "info" : "neutral", isOwn ? `${hit.site} · your bank` : hit.site),
      createText("bdi.name", hit.id),
      createText("span.score", `score ${hit.score.toFixed(2)}`),
      isOwn ? createText("span.action") : createAction(hit),
    ),
    (holding || names || hasMatches) &&
      createText("p.muted.matches", holding, names, hasMatches && describeMatches(hit.matched_terms)),
    isOwn && createPreview(hit.text ?? ""),
    createMetadata(hit.metadata),
    isOwn && createFeedbackControl(query, hit),
  );
}

function describeMatches(terms) {
  if (!terms) return "This bank does not say which words match.";
  return terms.length ? `Contains: ${terms.join(", ")}` : "Contains none of the scored words as typed.";
}

function createPreview(text) {
  const paragraph = createText("p.content", text);
  if (text.length > PREVIEW_LENGTH) {
    const showAll = createButton("Show all", () => setChildren(paragraph, text));
    const { index } = new Intl.Segmenter().segment(text).containing(PREVIEW_LENGTH);
    setChildren(paragraph, `${text.slice(0, index)}… `, showAll);
  }
  return paragraph;
}
