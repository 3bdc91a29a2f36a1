# A resize could remove every live node that other banks know

**Found by** a tester, by reading the code.

**Cause.** A resize must keep one node of the consortium file, through which a restarted gateway of another bank finds the site. A dead one passed that check.

**Fix.** If any listed node answers, the resize must keep one that does.

**Left.** The check reads the bank's own copy of the file. It cannot know which one the other banks have installed.

**Test.** `test_resize_keeps_a_live_node_of_the_consortium_file` in `tests/placement/test_moved_nodes.py`.
