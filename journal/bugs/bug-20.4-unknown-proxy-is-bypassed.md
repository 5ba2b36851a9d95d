# 20.4 A `socks://` proxy in the environment is bypassed without a message

**Found by** a model that tested the clients.

**Symptom.** With `ALL_PROXY=socks://HOST:PORT/`, a device connected directly, so the gateway saw its address.

**Cause.** `Matcher::from_env` ignores a value that it cannot parse, and all values if `REQUEST_METHOD` is set. No match meant a direct route.

**Fix.** The device reads the variables itself, and checks the URL as it does for `--proxy`. A gateway address that is no URI fails too.

**Cost.** None.

**Test.** `environment_proxy_that_does_not_parse_is_not_bypassed`.
