"""Prints the precision and recall of `names` on the model-labelled pairs of `name_variants.tsv`.

python -m benchmarks.quality.names

A line has the label, a category, a customer's name and a text. The label is `same` if the text means that
customer, whether or not the matcher's rules cover the spelling.
"""

from collections import Counter
from pathlib import Path

from tenbridge.terms.names import NameMatch, encode_names, match_names


def main() -> None:
    lines = Path(__file__).with_name("name_variants.tsv").read_text().splitlines()
    pairs = [line.split("\t") for line in lines]
    matches = [match_names(text, encode_names([name]))[0] for *_, name, text in pairs]
    for (label, category), count in Counter((pair[0], pair[1]) for pair in pairs).items():
        results = zip(pairs, matches, strict=True)
        match_count = sum(pair[:2] == [label, category] and match > 0 for pair, match in results)
        print(f"{label:<6}{category:<20}{match_count:3} of {count:3} match")
    same_count = sum(pair[0] == "same" for pair in pairs)
    for weakest in reversed(NameMatch):
        labels = [pair[0] for pair, match in zip(pairs, matches, strict=True) if match >= weakest]
        true_count = labels.count("same")
        print(
            f"down to {weakest.name.lower():<8} precision {true_count}/{len(labels)} = "
            f"{true_count / len(labels):.2f}, "
            f"recall {true_count}/{same_count} = {true_count / same_count:.2f}"
        )
    for pair, match in zip(pairs, matches, strict=True):
        if (pair[0] == "same") != bool(match):
            print("false match:" if match else "missed:", *pair[2:], sep="\t")


if __name__ == "__main__":
    main()
