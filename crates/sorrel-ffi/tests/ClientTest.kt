// Tests of the Kotlin bindings against the cluster at SORREL_RELAY_URL, whose quota is 1 MiB.

import java.io.File
import java.net.InetAddress
import java.net.ServerSocket
import java.net.URI
import java.time.Duration
import java.util.concurrent.Executors
import kotlin.coroutines.EmptyCoroutineContext
import kotlin.io.path.createTempDirectory
import kotlin.test.*
import kotlinx.coroutines.*
import sorrel.*

private val RELAY_URL = System.getenv("SORREL_RELAY_URL")
private val PUSH_ORIGIN = URI(System.getenv("SORREL_PUSH_ORIGIN"))
private val TIMEOUT = Duration.ofSeconds(120)
private val NOTE = "note".toByteArray()

/** An online phone, and an offline laptop that has not yet received its addition. */
private class Group(val directory: File, val phone: Client, val laptop: Client)

fun main() {
    val tests = listOf(
        Group::deliversBlobsOnceAndInOrder,
        Group::losesNoEventWhenWaitsAreCancelled,
        Group::reportsProgressAndRemoval,
        Group::succeedsAfterRetryableErrors,
        Group::replacesPhone,
        Group::rejectsBadInput,
        Group::reopensDevice,
        Group::sendsAfterResuming,
        Group::givesEachConcurrentSendItsOwnResult,
        Group::commitsPausedSendsAtShutdownBesideCancelledOne,
        Group::numbersSendsAndBatchesInCallOrder,
        Group::commitsPacksAndDeletionsAfterEarlierSends,
        Group::shutsDownOnBlockedDispatcherOfOpenSend,
        Group::rejectsSendsThatFollowShutdown,
        Group::finishesInterruptedShutdowns,
        Group::wakesOfflineDeviceAtItsPushEndpoint,
    )
    for (test in tests) {
        runBlocking { withTimeout(TIMEOUT.toMillis()) { runWithGroup(test) } }
        println("${test.name} passed")
    }
}

private suspend fun runWithGroup(test: suspend (Group) -> Unit) {
    val directory = createTempDirectory().toFile()
    val phone = Client.create("$directory/phone", RELAY_URL, DeviceConfig("Phone"))
    val offline = ClientOptions(isOnline = false)
    val laptop = Client.link("$directory/laptop", RELAY_URL, DeviceConfig("Läptop"), offline)
    try {
        assertEquals(laptop.getDeviceId(), phone.addDevice(laptop.getLinkCode()))
        phone.flush()
        test(Group(directory, phone, laptop))
    } finally {
        withContext(NonCancellable) { listOf(phone, laptop).forEach { it.shutdown() } }
        directory.deleteRecursively()
    }
}

fun List<InboxEntry>.requireBlobs() = map { assertIs<InboxContent.Blob>(it.content) }

private inline fun assertPermanent(expected: ErrorKind, call: () -> Unit) =
    assertEquals(expected, assertFailsWith<SorrelException.Permanent>(block = call).kind)

private inline fun assertRetryable(expected: ErrorKind, call: () -> Unit) =
    assertEquals(expected, assertFailsWith<SorrelException.Retryable>(block = call).kind)

private suspend fun Group.deliversBlobsOnceAndInOrder() {
    val expected = listOf(NOTE, ByteArray(0), ByteArray(256_000) { it.toByte() })
    assertEquals(1UL, phone.send(NOTE, key = "0").seq)
    val receipts = phone.sendBatch(expected.mapIndexed { index, data -> OutgoingBlob(data, "$index") })
    assertEquals(listOf(1UL to true, 2UL to false, 3UL to false), receipts.map { it.seq to it.isRepeat })
    phone.waitUntilSent(3UL)
    // The order of a record's fields is part of the Kotlin API.
    val (_, _, queuedCount, sentCount) = phone.getStatus().members.single { it.name == "Läptop" }
    assertEquals(0UL to 3UL, queuedCount to sentCount)

    assertRetryable(ErrorKind.TIMED_OUT) { phone.waitUntilDelivered(3UL, Duration.ofMillis(50)) }

    assertEquals("Synced", laptop.syncOnce(TIMEOUT).toString())
    val page = laptop.readInbox(limit = 2U)
    val blobs = (page + laptop.readInbox(page.last().cursor)).requireBlobs()
    assertEquals(receipts.map { it.id }, blobs.map { it.id })
    assertEquals(expected.map { it.toList() }, blobs.map { it.data.toList() })
    assertEquals(setOf(phone.getDeviceId()), blobs.map { it.sender }.toSet())
    phone.waitUntilDelivered(3UL)
    assertEquals(BlobState.DELIVERED, phone.getBlobState(3UL))

    laptop.prune(page.last().cursor)
    assertEquals(listOf(3UL), laptop.readInbox().requireBlobs().map { it.seq })
}

private suspend fun Group.losesNoEventWhenWaitsAreCancelled() = coroutineScope {
    phone.subscribeEvents().use { stream ->
        repeat(200) { launch { phone.send(NOTE) } }
        val sentSeqs = mutableListOf<ULong>()
        while (sentSeqs.size < 200) {
            withTimeoutOrNull(1) { stream.waitForEvents() }
            sentSeqs += stream.takeEvents().filterIsInstance<Event.Sent>().map { it.seq }
        }
        assertEquals((1UL..200UL).toList(), sentSeqs)
    }
}

private suspend fun Group.reportsProgressAndRemoval() = laptop.watchProgress().use { watcher ->
    assertEquals(ConnectionState.Offline, watcher.getProgress().connection)
    laptop.setOnline(true)
    while (watcher.getProgress().phase != SyncPhase.Synced(memberCount = 2UL, deferredCount = 0UL)) watcher.waitForChange()

    phone.removeDevice(laptop.getDeviceId())
    while (watcher.getProgress().phase != SyncPhase.Removed) watcher.waitForChange()
    assertPermanent(ErrorKind.REMOVED) { laptop.send(NOTE) }
}

private suspend fun Group.succeedsAfterRetryableErrors() {
    assertRetryable(ErrorKind.NOT_IN_GROUP) { laptop.send(NOTE) }
    laptop.syncOnce(TIMEOUT)
    assertEquals(1UL, laptop.send(NOTE).seq)

    phone.send(ByteArray(2 shl 20))
    assertRetryable(ErrorKind.REFUSED) { phone.waitUntilSent(1UL) }
    laptop.setOnline(true)
    phone.waitUntilDelivered(1UL)
}

private suspend fun Group.replacesPhone() {
    phone.send(NOTE)
    val stream = laptop.subscribeEvents()
    val child = Client.link("$directory/child", RELAY_URL, DeviceConfig("Child"), ClientOptions(isOnline = false))
    val childId = phone.addDevice(child.getLinkCode(), mayChangeRoster = false)
    assertPermanent(ErrorKind.LINK_CODE_USED) { phone.getLinkCode() }
    assertPermanent(ErrorKind.NOT_PERMITTED) { child.removeDevice(phone.getDeviceId(), force = true) }
    child.shutdown()
    assertRetryable(ErrorKind.TIMED_OUT) { phone.waitUntilSafeToWipe(laptop.getDeviceId(), Duration.ofMillis(200)) }

    laptop.setOnline(true)
    phone.waitUntilSafeToWipe(laptop.getDeviceId())
    phone.leaveGroup()

    val events = mutableListOf<Event>()
    while (Event.MemberRemoved(phone.getDeviceId(), "Phone", phone.getDeviceId()) !in events) {
        stream.waitForEvents()
        events += stream.takeEvents()
    }
    assertContains(events, Event.MemberAdded(childId, "Child", phone.getDeviceId(), null))
    assertContentEquals(NOTE, laptop.readInbox().requireBlobs().single().data)
}

private suspend fun Group.rejectsBadInput() {
    assertPermanent(ErrorKind.INVALID_ARGUMENT) { phone.addDevice("bad") }
    assertPermanent(ErrorKind.INVALID_ARGUMENT) { phone.readInbox("bad") }
    assertPermanent(ErrorKind.BLOB_TOO_LARGE) { phone.send(ByteArray((16 shl 20) + 1)) }
    assertPermanent(ErrorKind.DEVICE_NOT_FOUND) { Client.open("$directory/absent") }
    assertNull(phone.getBlobState(1UL))
}

private suspend fun Group.reopensDevice() {
    phone.send(NOTE, key = "note")
    phone.shutdown()
    assertPermanent(ErrorKind.CLOSED) { phone.getStatus() }
    Client.open("$directory/phone").use { reopened ->
        assertTrue(reopened.send(NOTE, key = "note").isRepeat)
        reopened.shutdown()
    }
}

private suspend fun Group.sendsAfterResuming() = coroutineScope {
    phone.pause()
    assertEquals(ConnectionState.Offline, phone.watchProgress().use { it.getProgress().connection })
    val receipt = async(start = CoroutineStart.UNDISPATCHED) { phone.send(NOTE) }
    phone.resume()
    phone.waitUntilSent(receipt.await().seq)
}

private suspend fun Group.givesEachConcurrentSendItsOwnResult() = coroutineScope {
    val blobs = List(2500) { "$it".toByteArray() }
    laptop.setOnline(true)
    val receipts = blobs.mapIndexed { index, data ->
        if (index == 500) {
            launch { assertPermanent(ErrorKind.BLOB_TOO_LARGE) { phone.send(ByteArray(17 shl 20)) } }
            launch { assertPermanent(ErrorKind.INVALID_ARGUMENT) { phone.send(NOTE, "k".repeat(2000)) } }
            launch { assertFailsWith<CharacterCodingException> { phone.send(NOTE, "\uD800") } }
        }
        async(if (index < 1000) EmptyCoroutineContext else Dispatchers.Default) { phone.send(data) }
    }.awaitAll()

    phone.waitUntilDelivered(2500UL)
    val received = laptop.readInbox(limit = 3000U).requireBlobs().associate { it.seq to it.data.toList() }
    assertEquals(receipts.zip(blobs).associate { (receipt, data) -> receipt.seq to data.toList() }, received)
    assertEquals(blobs.size, received.size)
}

private suspend fun Group.commitsPausedSendsAtShutdownBesideCancelledOne() = coroutineScope {
    phone.pause()
    val (cancelled, kept) = listOf("a", "b").map { async(start = CoroutineStart.UNDISPATCHED) { phone.send(NOTE, it) } }
    cancelled.cancel()
    phone.shutdown()
    assertEquals(2UL, kept.await().seq)
    assertPermanent(ErrorKind.CLOSED) { phone.send(NOTE) }
}

private suspend fun Group.numbersSendsAndBatchesInCallOrder() = coroutineScope {
    // The second send waits in the queue for the first, and the batch exceeds the client's queue.
    phone.pause()
    val calls = listOf(1, 1, 3000, 1).map { blobCount ->
        async(start = CoroutineStart.UNDISPATCHED) {
            if (blobCount == 1) listOf(phone.send(NOTE)) else phone.sendBatch(List(blobCount) { OutgoingBlob(NOTE) })
        }
    }
    phone.resume()
    assertEquals((1UL..3003UL).toList(), calls.awaitAll().flatten().map { it.seq })
}

private suspend fun Group.commitsPacksAndDeletionsAfterEarlierSends() = coroutineScope {
    val old = phone.send(NOTE)
    phone.waitUntilSent(old.seq)
    // The first send stays in the library, so that the later calls queue behind it.
    phone.pause()
    val sends = List(2) { async(start = CoroutineStart.UNDISPATCHED) { phone.send(NOTE) } }
    val packed = async(start = CoroutineStart.UNDISPATCHED) { phone.sendPacked(listOf(NOTE)).single() }
    launch(start = CoroutineStart.UNDISPATCHED) { phone.deleteBlobs(listOf(old.id)) }
    val deletion = async(start = CoroutineStart.UNDISPATCHED) { phone.waitUntilDeleted() }
    assertRetryable(ErrorKind.TIMED_OUT) { phone.waitUntilDeleted(Duration.ofMillis(50)) }
    phone.resume()

    assertEquals(listOf(2UL, 3UL, 4UL), (sends + packed).awaitAll().map { it.seq })
    deletion.await()
    assertEquals(listOf(2UL, 3UL, 4UL), phone.readOwnBlobs().map { it.seq })
}

private suspend fun Group.shutsDownOnBlockedDispatcherOfOpenSend() {
    phone.pause()
    Executors.newSingleThreadExecutor().asCoroutineDispatcher().use { mainThread ->
        withContext(mainThread) {
            val send = async(start = CoroutineStart.UNDISPATCHED) { phone.send(NOTE) }
            runBlocking { withTimeout(TIMEOUT.toMillis() / 2) { phone.shutdown() } }
            assertEquals(1UL, send.await().seq)
        }
    }
}

private suspend fun Group.rejectsSendsThatFollowShutdown() = coroutineScope {
    phone.pause()
    val send = async(start = CoroutineStart.UNDISPATCHED) { phone.send(NOTE) }
    launch(start = CoroutineStart.UNDISPATCHED) { phone.shutdown() }
    assertPermanent(ErrorKind.CLOSED) { phone.send(NOTE) }
    assertEquals(1UL, send.await().seq)
}

private suspend fun Group.finishesInterruptedShutdowns() = coroutineScope {
    for (client in listOf(phone, Client.create("$directory/tablet", RELAY_URL, DeviceConfig("Tablet")))) {
        client.pause()
        val batch = listOf(OutgoingBlob(NOTE))
        val sends = List(100) { async(start = CoroutineStart.UNDISPATCHED) { client.sendBatch(batch) } }
        val shutdown = launch(start = CoroutineStart.UNDISPATCHED) { client.shutdown() }
        if (client === phone) shutdown.cancel() else client.pause()
        withTimeout(TIMEOUT.toMillis()) {
            sends.awaitAll()
            assertPermanent(ErrorKind.CLOSED) { while (true) client.getStatus() }
        }
    }
}

private suspend fun Group.wakesOfflineDeviceAtItsPushEndpoint() {
    ServerSocket(PUSH_ORIGIN.port, 1, InetAddress.getByName(PUSH_ORIGIN.host)).use { server ->
        server.soTimeout = TIMEOUT.toMillis().toInt()
        laptop.setPushEndpoint(PushEndpoint.Fcm("token"))
        assertPermanent(ErrorKind.PUSH_REJECTED) { laptop.waitUntilPushUpdated() }
        laptop.setPushEndpoint(PushEndpoint.WebPush("$PUSH_ORIGIN/laptop"))
        laptop.waitUntilPushUpdated()

        phone.send(NOTE)
        server.accept().use { socket ->
            assertEquals("POST /laptop HTTP/1.1", socket.getInputStream().bufferedReader().readLine())
            socket.getOutputStream().write("HTTP/1.1 201 Created\r\nContent-Length: 0\r\n\r\n".toByteArray())
        }
        laptop.setPushEndpoint(null)
        laptop.waitUntilPushUpdated()
        assertEquals(PushState.UNSET, laptop.watchProgress().getProgress().pushState)
    }
}
