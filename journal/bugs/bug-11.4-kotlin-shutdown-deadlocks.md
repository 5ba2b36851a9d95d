# 11.4 Kotlin's `shutdown` deadlocks

## Found by

A model that tested the clients.

## Symptom

`runBlocking { client.shutdown() }` never returned on the thread of an open `send`, and other threads' sends were blocked too.

## Cause

The shared send loop ran on the first caller's dispatcher, and `shutdown` waited for it.

## Fix

The loop continues on `Dispatchers.IO`.

## Cost

One more thread switch for each call into the library.

## Test

`shutsDownOnBlockedDispatcherOfOpenSend` in `ClientTest.kt`.
