"""Rereads a process's credentials and consortium file on SIGHUP, without a restart."""

import asyncio
import logging
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from tenbridge.config import Consortium, ProcessConfig, Section, SectionT, load_config, load_consortium
from tenbridge.errors import ConfigurationError
from tenbridge.security.tls import TrustStore
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

ConfigT = TypeVar("ConfigT", bound=ProcessConfig)

_RELOADABLE_FIELDS = frozenset(
    {
        *("consortium_file", "entry_file", "certificate_file", "key_file", "train", "excluded_terms"),
        *("ca_certificate", "revision", "revoked_serials", "sites"),
    }
)


class Reloader(Generic[ConfigT]):
    """A reload that finds an invalid file changes nothing. `callbacks` run after each successful one.

    `validators` run before any change, and raise ConfigurationError to refuse the files.
    """

    def __init__(self, config_path: Path, config: ConfigT, network: Network, tasks: TaskSet) -> None:
        self.callbacks: list[Callable[[ConfigT, Consortium], None]] = []
        self.validators: list[Callable[[ConfigT, Consortium], None]] = []
        self.config = config
        self.has_failed = False
        self.reload_count = 0
        # The changed fields that only a restart applies.
        self.pending_fields: list[str] = []
        self._config_path = config_path
        self._initial_config = config
        self._initial_consortium = network.consortium
        self._network = network
        self._tasks = tasks
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, self.reload_files)

    def get_effective_files(self) -> tuple[ConfigT, Consortium]:
        """Return the last valid files, without the changes that await a restart."""
        return (
            _revert_pending_fields(self._initial_config, self.config),
            _revert_pending_fields(self._initial_consortium, self._network.consortium),
        )

    def reload_files(self) -> None:
        network = self._network
        previous_certificate = network.certificate
        try:
            config = load_config(self._config_path, type(self._initial_config))
            consortium = load_consortium(config)
            TrustStore(consortium).read_identity(config, checks_dates=True)
            for validate_files in self.validators:
                validate_files(config, consortium)
            network.update_trust(config, consortium)
            for callback in self.callbacks:
                callback(config, consortium)
        except (ConfigurationError, OSError) as error:
            self.has_failed = True
            logger.error("reload failed: %s", error)
            return
        self.config, self.has_failed = config, False
        self.reload_count += 1
        self.pending_fields = [
            *_list_pending_fields(self._initial_config, config),
            *_list_pending_fields(self._initial_consortium, consortium),
        ]
        self._tasks.spawn(self._complete_reload(network.certificate != previous_certificate), "reload")

    async def _complete_reload(self, has_new_certificate: bool) -> None:
        if has_new_certificate:
            await self._network.replace_connections()
        logger.info(
            "reload complete: serial=%x site_count=%d fields_awaiting_restart=%s",
            self._network.certificate.serial_number,
            len(self._network.consortium.sites),
            self.pending_fields,
        )


def _revert_pending_fields(initial: SectionT, current: SectionT) -> SectionT:
    fields = {field: getattr(initial, field) for field in _list_pending_fields(initial, current)}
    return msgspec.structs.replace(current, **fields)


def _list_pending_fields(initial: Section, current: Section) -> Iterator[str]:
    for field in initial.__struct_fields__:
        if field not in _RELOADABLE_FIELDS and getattr(initial, field) != getattr(current, field):
            yield field
