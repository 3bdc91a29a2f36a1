# Clients that read slowly were disconnected as stalled (partly open)

**Found by** a tester. Responses of 15 MB ended early for one client at 30 KB/s, and for 6 of 16 at 300 KB/s.

**Cause.** A response made progress only when the kernel asked for more, which it does after sending a third of up to 4 MB.

**Fix.** Progress counts the bytes that the client has acknowledged, read once a second for a connection that waits to write. The tester's script then lost no response.

**Test.** `test_slow_reader_is_not_stalled_while_the_kernel_buffers_its_response` in `tests/web/test_connection.py`.

**Still open.** A second tester lost responses at 700 to 3,000 bytes/s, above the documented minimum, and none at 6,000. The client's kernel apparently reopens a full receive window only after about 100 KB have been read.
Until then, the server cannot tell that client from one that reads nothing. A timeout that covers the step would let both hold a response for over three minutes, and was not tried.

**Expected failure.** `test_steady_reader_is_not_stalled_while_its_receive_window_is_closed`, in the same file.
