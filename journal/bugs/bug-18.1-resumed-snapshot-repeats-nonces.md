# 18.1 A snapshot of a running client that is resumed twice repeats AES-GCM nonces

**Found by** a model that reviewed the cryptography. It was argued, and not run on a virtual machine.

**Symptom.** Both processes draw the same nonces under the same keys. Two different messages under one nonce reveal their XOR and the authentication key.

**Cause.** Nonces came from a generator that is seeded once.

**Fix.** `derive_nonce` hashes the random bytes with the associated data and the plaintext, for cells, sealed channels and the encrypted database.
Equal nonces then imply equal ciphertexts. Reseeding at each commit was rejected: a snapshot can fall between the reseed and the use.

A node's log still uses plain random nonces under its storage key. The two resumed devices also share their token session, so they may not notice each
other ([20.280](bug-20.280-resumed-snapshots-share-token-session.md)).

**Cost.** One BLAKE3 pass over each cell, request, push and encrypted value. Readers are unchanged, so no format changes.

**Test.** `repeated_generator_repeats_no_nonce_for_another_cell` and `repeated_generator_repeats_no_nonce_for_another_payload_or_context`.
