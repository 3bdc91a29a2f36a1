// The search form's controls for `filter` and `group_by`. Active conditions are always visible.

import { createButton, createElement, createField, createMultilineInput, createText, formatValue, setChildren } from "./dom.js";

const OPERATOR_LABELS = { in: "is", gte: "at least", gt: "above", lte: "at most", lt: "below" };
const JSON_SCALAR = /^(true|false|null|-?(0|[1-9]\d*)(\.\d+)?)$/;
const AMBIGUOUS_NUMBER = /^-?[1-9]\d{0,2}\.\d{3}$/;
const ZERO_FRACTION = /\.0+$/;
const FIELD_LIST_ID = "field-names";

export function createFilterControls() {
  const sites = createElement("input", { autocomplete: "off", spellcheck: "false", placeholder: "All" });
  const groupByCase = createElement("input", { type: "checkbox" });
  const fieldList = createElement("datalist", { id: FIELD_LIST_ID });
  const rows = createElement("div.conditions");
  const conditions = new Set();
  const fieldNames = new Set();

  function addCondition() {
    const condition = createCondition(() => {
      conditions.delete(condition);
      condition.row.remove();
      addButton.focus();
    });
    conditions.add(condition);
    rows.append(condition.row);
    condition.field.focus();
  }
  const addButton = createButton("Add filter", addCondition);
  const findValues = (pattern) =>
    [...conditions].map(({ value }) => value.value.trim()).filter((text) => pattern.test(text));

  return {
    element: createText(
      "div.filters",
      rows,
      createText(
        "div.toolbar",
        createField("Banks", sites),
        createText("label.choice", groupByCase, "Best hit of each case"),
        addButton,
      ),
      fieldList,
    ),
    /** Return the members of a search request. Throws if two conditions set the same bound. */
    readOptions: () => ({
      filter: buildFilter(conditions, sites.value.split(/[\s,;]+/).filter(Boolean)),
      group_by: groupByCase.checked ? "case_id" : undefined,
    }),
    /** Return notices about spellings that the gateway cannot see, because it receives the parsed number. */
    listNotices: () =>
      findValues(AMBIGUOUS_NUMBER).map((text) => ({
        code: "ambiguous_number",
        detail: `${text} was read as ${Number(text)}. If you mean ${text.replace(".", "")}, omit the point.`,
      })),
    suggestFields(hits) {
      for (const hit of hits) Object.keys(hit.metadata).forEach((name) => fieldNames.add(name));
      setChildren(
        fieldList,
        [...fieldNames].sort().map((value) => createElement("option", { value })),
      );
    },
  };
}

/** Return each entry of a request's `filter` in the words of the form. */
export function describeFilter(filter) {
  const isOperands = (value) => value && Object.getPrototypeOf(value) === Object.prototype;
  const describeOperand = ([operator, value]) =>
    `${OPERATOR_LABELS[operator] ?? "is"} ${[...new Set([value].flat().map(formatValue))].join(" or ")}`;
  return Object.entries(filter).map(([key, condition]) => {
    const operands = Object.entries(isOperands(condition) ? condition : { in: condition });
    return `${key === "site" ? "bank" : key.replace(/^metadata\./, "")} ${operands.map(describeOperand).join(" and ")}`;
  });
}

function createCondition(onRemove) {
  const attributes = { required: true, autocomplete: "off", spellcheck: "false" };
  const field = createElement("input", { ...attributes, list: FIELD_LIST_ID, placeholder: "As on a hit" });
  const value = createMultilineInput({ ...attributes, placeholder: "Text, 9000 or 2024-03-31" });
  const operator = createText(
    "select",
    Object.entries(OPERATOR_LABELS).map(([name, label]) => createElement("option", { value: name }, label)),
  );
  const row = createText(
    "div.toolbar.condition",
    createField("Field", field),
    createField("Comparison", operator),
    createField("Value", value),
    createButton("Remove", onRemove),
  );
  return { row, field, operator, value };
}

/** `rawJSON` keeps all digits of a long account number, and the gateway does if it has no fraction. */
const parseValue = (text) =>
  JSON_SCALAR.test(text) ? (JSON.rawJSON ?? JSON.parse)(text.replace(ZERO_FRACTION, "")) : text;

/** Several "is" conditions of one field are alternatives. */
function buildFilter(conditions, siteNames) {
  const filter = siteNames.length ? { site: siteNames.map((name) => name.toLowerCase()) } : {};
  for (const { field, operator, value } of conditions) {
    const [name, text] = [field.value.trim(), value.value.trim()];
    const operands = (filter[`metadata.${name}`] ??= {});
    const scalar = parseValue(text);
    if (operator.value === "in") {
      // A text input does not tell the number 81 from the string "81", so both match.
      (operands.in ??= []).push(...new Set([scalar, text, value.value]));
    } else if (operator.value in operands) {
      throw new Error(`The field ${name} has two "${OPERATOR_LABELS[operator.value]}" filters. Remove one.`);
    } else {
      operands[operator.value] = scalar;
    }
  }
  return Object.keys(filter).length ? filter : undefined;
}
