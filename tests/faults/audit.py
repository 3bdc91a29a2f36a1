"""After healing: the cluster must recover, and everything is read once more."""

import asyncio

from tests.faults.corpus import get_site_marker

AUDIT_CONCURRENCY = 8


async def poll_until(condition, *arguments):
    """Return the first truthy result of `condition`. The caller sets the timeout."""
    while not (result := await condition(*arguments)):
        await asyncio.sleep(0.3)
    return result


async def is_site_healthy(client, site):
    return (await client.get_site_status(site)).response.get("replicas_healthy", False)


async def complete_round(client, models):
    """Run a round to its end. Return its version if that rolls out and all training sites contribute."""
    started = await models.start_round()
    if started.status != 202:
        return None
    while True:
        record = await models.get_round(started.response["round"])
        if record.status == 404 or record.response.get("state") == "failed":
            return None
        if record.response.get("state") == "committed":
            break
        await asyncio.sleep(0.3)
    await poll_until(models.list_models)
    version = record.response["model_version"]
    has_all_sites = not record.response["training_skip_reason"] and all(
        len(record.response[name])
        == len(client.cluster.sites) - len(client.recorder.parameters.abstaining_sites)
        for name in ("contributors", "statistics_contributors")
    )
    return version if has_all_sites and version in models.digests else None


async def wait_for_recovery(client, models):
    """Return once all sites are healthy, train together, and serve the new version at every gateway."""
    for site in client.cluster.sites:
        await poll_until(is_site_healthy, client, site)
    version = await poll_until(complete_round, client, models)

    async def is_serving(site, url):
        request = {"query": f"recovery {get_site_marker(site.name)}", "k": 10, "min_coverage": 1.0}
        return (await client.search(site, request | {"min_version": version}, url)).status == 200

    for site in client.cluster.sites:
        for url in site.gateway_urls:
            await poll_until(is_serving, site, url)


async def read_everything(client, documents, models):
    """Read each document, round and version that the run has created."""

    async def is_answered(function, *arguments):
        return (await function(*arguments)).status in (200, 404)

    async def get_documents(site, ids):
        for document_id in ids:
            await poll_until(is_answered, client.get_document, site, document_id)

    for site in client.cluster.sites:
        ids = iter(sorted(documents.written_ids[site.name]))
        await asyncio.gather(*(get_documents(site, ids) for _ in range(AUDIT_CONCURRENCY)))
        await poll_until(is_site_healthy, client, site)
    for number in sorted(models.round_numbers):
        await poll_until(is_answered, models.get_round, number)
    await poll_until(models.list_models)
    for version in list(models.digests):
        await poll_until(models.download_version, version)
