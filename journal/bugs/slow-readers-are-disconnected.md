# Clients that read slowly were disconnected as stalled

**Found by** a tester. Responses of 15 MB ended early for one client at 30 KB/s, and for 6 of 16 at 300 KB/s.

**Cause.** A response made progress only when the kernel asked for more, which it does after sending a third of up to 4 MB.

**Fix.** Progress counts the bytes that the client has acknowledged, read once a second for a connection that waits to write. The tester's script then lost no response.

**Test.** `test_slow_reader_is_not_stalled_while_the_kernel_buffers_its_response` in `tests/web/test_connection.py`.
