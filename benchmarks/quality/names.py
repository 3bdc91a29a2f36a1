"""Prints the precision and recall of `names` on model-labelled pairs.

python -m benchmarks.quality.names [--development]

The rules were tuned on `name_variants.tsv`, and not on the default, `name_variants_held_out.tsv`.
A line has the label, a category, a customer's name and a text. The label is `same` if the text means that
customer, whether or not the matcher's rules cover the spelling.
"""

import argparse
from collections import Counter
from pathlib import Path

from tenbridge.terms.names import NameMatch, encode_names, match_names


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--development", action="store_true", help="use the pairs that the rules were tuned on"
    )
    file_name = "name_variants.tsv" if parser.parse_args().development else "name_variants_held_out.tsv"
    lines = Path(__file__).with_name(file_name).read_text().splitlines()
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
