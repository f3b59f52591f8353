# redis-py's `client_info()` raised `KeyError`

**Found by.** An independent test of RESP clients.

**How it showed.** The call failed on every connection.

**Cause.** redis-py converts ten fields that `CLIENT INFO` omitted.

**Fix.** They are constants in the reply.

**Test.** `test_redis_py_parses_client_info`.
