# 34.10 `socks5://USER@HOST` is accepted and never connects

**Found by** a model that replayed public bug reports on 0.4.0. The other parts of 34.10 have their own entries.

**Cause.** RFC 1929 gives the password 1 to 255 bytes, and the library enforces that only when it connects.

**Fix.** `find_proxy_address` refuses such a URL at once, with the accepted forms. For Tor's stream isolation, any password works.

**Test.** `regressions/tests/test_socks_proxy.py`, which fails on 0.4.0.
