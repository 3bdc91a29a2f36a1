"""Rebuilds a lost policy from the copies that nodes, gateways and backups hold."""

from msgspec import Struct
from msgspec.structs import replace

from tenbridge.protocol.data_loss import PolicyCopy
from tenbridge.protocol.policy import SitePolicy, TrainingSettings


class PolicyRecovery(Struct):
    """The revisions are those of the newest copies so far, which precede the loss `loss_id`.

    Without `may_relax` a copy only adds restrictions, because the site has chosen to return to a backup.
    """

    loss_id: str
    policy_revision: int
    training_revision: int
    may_relax: bool = False

    def merge_policy(self, policy: SitePolicy, copy: PolicyCopy) -> SitePolicy:
        if copy.policy.get_settings_revision() < self.policy_revision:
            return policy
        self.policy_revision = copy.policy.get_settings_revision()
        return copy.policy if self.may_relax else _combine_restrictions(policy, copy.policy)

    def merge_training(self, training: TrainingSettings, copy: PolicyCopy) -> TrainingSettings:
        if copy.training is None or copy.policy.get_settings_revision() < self.training_revision:
            return training
        self.training_revision = copy.policy.get_settings_revision()
        allows_training = copy.training.train or "train" in copy.policy.reset_settings
        return TrainingSettings(
            copy.training.train if self.may_relax else training.train and allows_training,
            tuple(sorted({*training.excluded_terms, *copy.training.excluded_terms})),
        )


def add_restrictions(
    policy: SitePolicy, training: TrainingSettings, copy: PolicyCopy
) -> tuple[SitePolicy, TrainingSettings]:
    """Return the settings that permit only what `copy` permits too, whichever is newer."""
    recovery = PolicyRecovery("", 0, 0)
    return recovery.merge_policy(policy, copy), recovery.merge_training(training, copy)


def _combine_restrictions(first: SitePolicy, second: SitePolicy) -> SitePolicy:
    def is_allowed(name: str) -> bool:
        return getattr(second, name) or name in second.reset_settings

    return replace(
        first,
        released_fields=first.released_fields & second.released_fields,
        serve_foreign=first.serve_foreign and is_allowed("serve_foreign"),
        blocked_sites=first.blocked_sites | second.blocked_sites,
        default_quota=min(filter(None, (first.default_quota, second.default_quota)), default=None),
        quotas={
            site: min(filter(None, (first.get_quota(site), second.get_quota(site))))
            for site in sorted(first.quotas | second.quotas)
        },
        send_terms=first.send_terms and is_allowed("send_terms"),
        release_matched_terms=first.release_matched_terms and is_allowed("release_matched_terms"),
        require_purpose=first.require_purpose or second.require_purpose,
        default_private=first.default_private or second.default_private,
        share_filters={
            site: tuple(dict.fromkeys(first.get_share_filter(site) + second.get_share_filter(site)))
            for site in sorted(first.share_filters | second.share_filters)
        },
    )
