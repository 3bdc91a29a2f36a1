"""docs/reference/configuration.md lists exactly the configuration fields, with their defaults."""

import json
import re
from pathlib import Path

import msgspec
import pytest

from tenbridge import config
from tenbridge.cluster import descriptions

DOCUMENT = (Path(__file__).parents[2] / "docs/reference/configuration.md").read_text()

TYPES_BY_HEADING = {
    "Settings": [config.Settings],
    "Site description": [descriptions.SiteDescription],
    "Operator description": [descriptions.OperatorDescription],
    "Host paths": [descriptions.OrganisationDescription],
    "Processes in a description": [
        descriptions.ProcessDescription,
        *descriptions.ProcessDescription.__subclasses__(),
    ],
    "Every process": [config.ProcessConfig, config.SiteProcessConfig],
    "Node": [config.NodeConfig],
    "Gateway": [config.GatewayConfig],
    "Coordinator": [config.CoordinatorConfig],
    "Bootstrap tokens": [config.Principal, config.TokenEntry],
    "OIDC": [config.OidcConfig],
    "Webhook": [config.WebhookConfig],
    "Audit log": [config.AuditConfig],
    "etcd": [config.EtcdConfig],
    "Consortium file": [config.Consortium],
    "Site entry": [config.SiteEntry],
    "Endpoints": [config.NodeEntry, config.CoordinatorEntry],
}


def format_default(field):
    if field.required:
        return "required"
    if field.default is None:
        return "none"
    if isinstance(field.default, config.Section):
        return "see its table"
    return f"`{json.dumps(field.default, default=str)}`"


@pytest.mark.parametrize("heading", TYPES_BY_HEADING)
def test_table_lists_each_field_with_its_default_and_a_meaning(heading):
    section = DOCUMENT.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    documented_defaults = dict(re.findall(r"^\| `(\w+)` \| (.+?) \| .+ \|$", section, re.MULTILINE))
    expected_defaults = {
        field.name: format_default(field)
        for section_type in TYPES_BY_HEADING[heading]
        for field in msgspec.structs.fields(section_type)
        if field.name not in section_type.__base__.__struct_fields__
    }
    assert documented_defaults == expected_defaults


def test_every_configuration_type_has_a_table():
    section_types = {
        value
        for module in (config, descriptions)
        for value in vars(module).values()
        if isinstance(value, type) and issubclass(value, config.Section) and value is not config.Section
    }
    assert section_types == {each for types in TYPES_BY_HEADING.values() for each in types}
