# After a reload, a gateway kept writing to replaced hosts

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes hung, the site was restored at new addresses, and the gateway was reloaded. The former hosts resumed and
acknowledged 20 puts and 20 deletes, which were all lost with them.

**Cause.** `Peer.update_endpoint` applied an address only to the next connection, and a hung process's kernel keeps connections open.

**Fix.** A changed address closes both channels. A connection whose handshake was in progress is closed before it carries a frame.
Every role reloads through this code.

**Rejected.** Creating a new `Peer`: services hold the existing one and its `SiteClient`.

**Cost.** Calls in progress to a moved node fail as unreachable. A handshake with a hung former host delays the new connection until its timeout.

**Test.** `test_changed_address_ends_the_connection_to_the_previous_one` in `tests/transport/test_network.py`.
