package sorrel

import java.time.Duration
import kotlinx.coroutines.*

// The limits of one call, which are those of one commit. Further sends wait for the next call.
private const val MAX_CALL_BLOBS = 1024
private const val MAX_CALL_BYTES = 16L shl 20

private const val MAX_BLOB_BYTES = 16L shl 20

/**
 * Keeps writes in the order of their calls, and makes the sends that arrive during one call into the
 * library share the next. A call costs about as much in JNA as the send itself does on the device.
 */
internal class SendQueue(private val client: Client) {
    private sealed class Entry<T> {
        val result = CompletableDeferred<T>()
    }

    private class Send(val blob: OutgoingBlob) : Entry<SendReceipt>()

    /** Any other write, which gets a call of its own. */
    private class Call<T>(val submit: suspend () -> T) : Entry<T>()

    /** Guarded by its own monitor, as is `closing`. An entry stays until its call has ended. */
    private val entries = ArrayDeque<Entry<*>>()
    private var closing: Deferred<Unit>? = null

    suspend fun send(data: ByteArray, key: String?, isSilent: Boolean): SendReceipt {
        // A bad key fails here, and not with the other sends.
        key?.let(FfiConverterString::toUtf8)
        requireBlobSize(data.size.toLong())
        // The caller may reuse its array after a cancellation.
        return runEntry(Send(OutgoingBlob(data.copyOf(), key, isSilent)))
    }

    suspend fun sendBatch(blobs: List<OutgoingBlob>): List<SendReceipt> {
        blobs.forEach { requireBlobSize(it.data.size.toLong()) }
        val copies = blobs.map { it.copy(data = it.data.copyOf()) }
        return runEntry(Call { client.submitBatch(copies) })
    }

    suspend fun sendPacked(
        items: List<ByteArray>, key: String?, isSilent: Boolean, isRetained: Boolean, replaces: List<RecordId>,
    ): List<SendReceipt> {
        requireBlobSize(items.sumOf { it.size.toLong() })
        val (copies, replacedIds) = items.map { it.copyOf() } to replaces.toList()
        return runEntry(Call { client.submitPacked(copies, key, isSilent, isRetained, replacedIds) })
    }

    suspend fun deleteBlobs(ids: List<RecordId>) {
        val copies = ids.toList()
        runEntry(Call { client.submitDeletion(copies) })
    }

    /** Returns the rest of `timeLimit`. */
    suspend fun waitForEarlierWrites(timeLimit: Duration?): Duration? {
        val result = synchronized(entries) { entries.lastOrNull() }?.result ?: return timeLimit
        val startNanoseconds = System.nanoTime()
        withTimeoutOrNull(timeLimit?.coerceAtMost(Duration.ofMillis(Long.MAX_VALUE))?.toMillis() ?: Long.MAX_VALUE) { result.join() }
            ?: throw SorrelException.Retryable(ErrorKind.TIMED_OUT, "earlier writes are not committed")
        return timeLimit?.minusNanos(System.nanoTime() - startNanoseconds)?.coerceAtLeast(Duration.ZERO)
    }

    /** Rejects further sends, and closes the client after those so far, even if the caller is cancelled. */
    suspend fun shutdown() {
        val result = CompletableDeferred<Unit>()
        val (firstResult, lastEntry) = synchronized(entries) {
            (closing ?: result.also { closing = it }) to entries.lastOrNull()
        }
        if (firstResult === result) {
            CoroutineScope(Dispatchers.IO).launch(start = CoroutineStart.UNDISPATCHED) {
                result.completeWith(runCatching { closeAfter(lastEntry) })
            }
        }
        firstResult.await()
    }

    /** A shutdown must not wait for `resume`, and releases the locks too. */
    suspend fun pause() = synchronized(entries) { closing }?.join() ?: client.submitPause()

    private suspend fun closeAfter(lastEntry: Entry<*>?) {
        if (lastEntry != null) {
            client.resume()
            lastEntry.result.join()
        }
        client.submitShutdown()
    }

    private suspend fun <T> runEntry(entry: Entry<T>): T {
        val isFirst = synchronized(entries) {
            if (closing != null) throw SorrelException.Permanent(ErrorKind.CLOSED, "the client is closed")
            entries.add(entry) && entries.size == 1
        }
        if (isFirst) {
            // Other callers depend on it, and this one may be cancelled, or block or close its dispatcher.
            CoroutineScope(Dispatchers.IO).launch(start = CoroutineStart.UNDISPATCHED) { submitEntries() }
        }
        return entry.result.await()
    }

    private suspend fun submitEntries() {
        do {
            val first = synchronized(entries) { entries.first() }
            val hasMore = if (first is Call<*>) submitCall(first) else submitSends(listNextSends())
        } while (hasMore)
    }

    private suspend fun <T> submitCall(call: Call<T>): Boolean {
        val result = runCatching { call.submit() }
        return removeEntries(1).also { call.result.completeWith(result) }
    }

    /** The library would check it only after three copies. */
    private fun requireBlobSize(blobBytes: Long) {
        if (blobBytes <= MAX_BLOB_BYTES) return
        val detail = "blob_bytes=$blobBytes exceeds max_blob_bytes=$MAX_BLOB_BYTES"
        throw SorrelException.Permanent(ErrorKind.BLOB_TOO_LARGE, detail)
    }

    private suspend fun submitSends(sends: List<Send>): Boolean {
        val results = runCatching { client.sendEach(sends.map { it.blob }) }
        val hasMore = removeEntries(sends.size)
        results.fold({ completeSends(sends, it) }) { error ->
            sends.forEach { it.result.completeExceptionally(error) }
        }
        return hasMore
    }

    /** Returns whether any entry remains. */
    private fun removeEntries(entryCount: Int): Boolean = synchronized(entries) {
        repeat(entryCount) { entries.removeFirst() }
        entries.isNotEmpty()
    }

    private fun listNextSends(): List<Send> = synchronized(entries) {
        var totalBytes = 0L
        val sends = entries.asSequence().take(MAX_CALL_BLOBS).takeWhile { it is Send }.filterIsInstance<Send>()
        val fittingSends = sends.takeWhile {
            totalBytes += it.blob.data.size
            totalBytes <= MAX_CALL_BYTES
        }
        fittingSends.toList().ifEmpty { listOf(sends.first()) }
    }

    private fun completeSends(sends: List<Send>, results: SendResults) {
        val receipts = results.receipts.iterator()
        sends.forEachIndexed { index, send ->
            when (val error = results.errors[index.toUInt()]) {
                null -> send.result.complete(receipts.next())
                else -> send.result.completeExceptionally(error)
            }
        }
    }
}
