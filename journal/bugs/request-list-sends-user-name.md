# Listing access requests sent the analyst's name to every member

**Found by.** An independent test of privacy, access and audit.

**Symptom.** A site that was only searched received the user name in clear, and could match it to the search pseudonym by timing.
Reading a request sent the name to whichever site the id named.

**Cause.** The asking site stores nothing, so it sent the name to all sites as the look-up key.

**Fix.** The look-up is reversed. A site first returns the names of the calling site's users that have requests there, which that
site sent itself. Only if the user is among them does the gateway send the name. A read first fetches the request without content,
compares the requester at the gateway, and sends the name only to fetch approved content.

**Rejected.** A keyed identifier stored with each request: existing requests have none, and gateways without a shared
`pseudonym_key`, or with a new one, would lose their users' requests. Returning all of a site's requests and filtering at the
gateway: the number of pages has no bound.

**Cost.** A second round trip for a list at a site that has requests of the user, and for a read of an approved request. Two new
methods and a changed message belong to version 3 of the wire protocol. An owner learns that some user listed requests, as before.

**Test.** `test_no_text_or_user_name_crosses_a_site_boundary` in `tests/security/test_trust_boundary.py`, whose workload now lists
and reads requests.
