"""Splits a data set over sites of uneven size and topic."""

from dataclasses import dataclass, field

import numpy as np

from benchmarks.quality.dataset import Dataset

SIZE_RATIO = 15
# The mean Dirichlet concentration per site. A lower value gathers each group at fewer sites.
GROUP_CONCENTRATION = 0.3


@dataclass(frozen=True)
class SiteData:
    documents: dict[str, str] = field(default_factory=dict)
    pairs: list[tuple[str, str]] = field(default_factory=list)
    """(query text, id of one of this site's documents)"""

    def list_text_pairs(self) -> list[tuple[str, str]]:
        return [(query, self.documents[document_id]) for query, document_id in self.pairs]


def split_dataset(dataset: Dataset, site_count: int, pairs_per_query: int, seed: int) -> list[SiteData]:
    """Give each document to one site, and each training query to one site that holds a relevant document."""
    generator = np.random.default_rng(seed)
    sites = [SiteData() for _ in range(site_count)]
    sizes = np.linspace(1, SIZE_RATIO, site_count)
    concentrations = GROUP_CONCENTRATION * sizes / sizes.mean()
    shares_by_group = {
        group: generator.dirichlet(concentrations) for group in sorted({*dataset.groups.values()})
    }
    shares_by_group[""] = sizes / sizes.sum()
    owners = {}
    for document_id, text in dataset.documents.items():
        owner = generator.choice(site_count, p=shares_by_group[dataset.groups[document_id]])
        owners[document_id] = owner
        sites[owner].documents[document_id] = text

    for query_id, grades in dataset.training_judgements.items():
        relevant_ids = [document_id for document_id in grades if document_id in owners]
        generator.shuffle(relevant_ids)
        local_ids = [
            document_id for document_id in relevant_ids if owners[document_id] == owners[relevant_ids[0]]
        ]
        for document_id in local_ids[:pairs_per_query]:
            sites[owners[document_id]].pairs.append((dataset.queries[query_id], document_id))
    return sites
