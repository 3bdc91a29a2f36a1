"""One checker per guarantee. Each yields (message, records that show the violation)."""

from tests.faults.checkers.access import check_access_requests
from tests.faults.checkers.audit_trail import check_audit_trail
from tests.faults.checkers.backups import check_backups
from tests.faults.checkers.boundaries import check_coverage, check_site_boundaries
from tests.faults.checkers.conditions import check_conditions
from tests.faults.checkers.confirmations import check_confirmations
from tests.faults.checkers.cursors import check_cursors
from tests.faults.checkers.deadlines import check_deadlines
from tests.faults.checkers.documents import check_deletes, check_durability, check_searchability
from tests.faults.checkers.erasure import check_erasures
from tests.faults.checkers.identifiers import check_identifiers
from tests.faults.checkers.listings import check_listings
from tests.faults.checkers.models import check_committed_versions, check_rounds
from tests.faults.checkers.moves import check_moves
from tests.faults.checkers.policy import check_policies
from tests.faults.checkers.progress import check_progress, check_recovery
from tests.faults.checkers.ranking import check_ranking
from tests.faults.checkers.tokens import check_tokens
from tests.faults.checkers.upgrades import check_upgrades
from tests.faults.checkers.versions import check_index_versions, check_scores, check_version_monotonicity

CHECKERS = {
    "P1": check_durability,
    "P2": check_searchability,
    "P3": check_deletes,
    "P4": check_scores,
    "P5": check_version_monotonicity,
    "P6": check_committed_versions,
    "P7": check_rounds,
    "P8": check_coverage,
    "P9": check_site_boundaries,
    "P10": check_index_versions,
    "ranking": check_ranking,
    "conditions": check_conditions,
    "identifiers": check_identifiers,
    "cursors": check_cursors,
    "confirmations": check_confirmations,
    "policy": check_policies,
    "erasure": check_erasures,
    "access": check_access_requests,
    "listings": check_listings,
    "tokens": check_tokens,
    "audit_trail": check_audit_trail,
    "backups": check_backups,
    "moves": check_moves,
    "upgrades": check_upgrades,
    "deadlines": check_deadlines,
    "recovery": check_recovery,
    "progress": check_progress,
}
