/** The values that the client takes and returns. All are plain data. */

/** Names a member, in hexadecimal. */
export type DeviceId = string;
/** Names a blob on every member. */
export type RecordId = string;
/** An opaque position in this device's inbox. */
export type Cursor = string;
/** A string is sent as UTF-8. */
export type BlobData = Uint8Array | string;

/** How to open a device. Where several tabs have it open, the limits of the first apply. */
export interface ClientOptions {
  /**
   * 32 random bytes that encrypt the database. Node requires it. Without one, a browser generates a key,
   * and keeps it in IndexedDB, wrapped by a key that scripts cannot export.
   */
  storageKey?: Uint8Array;
  /** Connect at once and stay connected. Default: true. */
  isOnline?: boolean;
  /** Size of the database above which writes fail with `storageFull`. Default: no limit. */
  maxDatabaseBytes?: number;
  /** How long the relay can recognize writes to one mailbox as one writer's. Default: one hour. */
  channelLifetimeMs?: number;
  /** Sends `request` to the app's backend, and returns what `sorrel issuer sign` has written there. */
  creditSource?: (request: Uint8Array) => Promise<Uint8Array>;
}

/** How to create a device. */
export interface CreateOptions extends ClientOptions {
  /** The relay's URL, with the addresses of the gateways' web listeners. */
  relayUrl: string;
  /** The name that the other members show. */
  name: string;
  /** A silent member's copies leave the relay after one to two times this. Default: 7 days. */
  releaseAfterMs?: number;
}

export interface SendOptions {
  /** If it was used before, nothing is sent, and the receipt describes the earlier blob. */
  key?: string;
  /** The blob wakes no device. */
  isSilent?: boolean;
  /** No device prunes the blob, or its sender's later ones, until it is deleted or replaced. */
  isRetained?: boolean;
  /** Blobs to delete once this one is sent. They wait until they number 256 or total 1 MiB, or for `deleteBlobs`. */
  replaces?: RecordId[];
}

export interface WaitOptions {
  /** The call fails with `timedOut` after this time. Default: no limit. */
  timeLimitMs?: number;
}

/** What `PushSubscription.toJSON` returns. */
export interface PushEndpoint {
  endpoint?: string;
  keys?: Record<string, string>;
}

/** Names an own blob. `seq` counts the blobs of `sender` from 1. */
export interface BlobId {
  sender: DeviceId;
  seq: number;
}

/** `sent`: every copy is stored on a majority of its replicas. `delivered`: every member has it. */
export type BlobState = "queued" | "sent" | "delivered";
export type RefusalReason = "mailboxQuota" | "relayFull" | "addressLimit" | "noCredit";
export type WaitCause = "history" | "relayDataLoss" | "upgrade" | "discardedFragments" | "fullGroup";
export type LossCause =
  "unrecorded" | "relayDataLoss" | "noMemberWithHeads" | "forkedSender" | "copiedDirectory" | "import" | "archive";

export interface SendReceipt extends BlobId {
  id: RecordId;
  state: BlobState;
  /** The key was used before, and nothing new was sent. */
  isRepeat: boolean;
}

export interface StoredBlob extends BlobId {
  id: RecordId;
  data: Uint8Array;
}

export interface BlobRange {
  sender: DeviceId;
  firstSeq: number;
  lastSeq: number;
}

export type InboxContent =
  /** A blob from another device, in its sender's order. */
  | ({ type: "blob" } & StoredBlob)
  /** History that only silent members may have. Each blob follows as a `backfill`, or is `lost`. */
  | ({ type: "deferred" } & BlobRange)
  /** Blobs that were deleted before the app read their entries. */
  | ({ type: "erased" } & BlobRange)
  /** The app of `sender` has deleted or replaced the blobs `ids`. */
  | { type: "deletion"; sender: DeviceId; seq: number; ids: RecordId[]; isReplacement: boolean }
  /** A blob that was reported as deferred or lost. It may follow later blobs of its sender. */
  | ({ type: "backfill"; mayBeDuplicate: boolean } & StoredBlob)
  /** A restored sender has repeated the key and the bytes of the blob `first`. */
  | ({ type: "duplicate"; first: BlobId } & StoredBlob)
  /** The blob `id`, which the app has read or sent, repeats the deleted or replaced blob `first`. */
  | { type: "lateDuplicate"; id: RecordId; sender: DeviceId; seq: number; first: BlobId; isReplacement: boolean }
  /** Blobs that no member can supply. */
  | ({ type: "lost" } & BlobRange)
  /** An unknown number of blobs is missing, possibly none. */
  | { type: "lostHistory"; cause: LossCause };

export interface InboxEntry {
  /** Store it in the transaction that applies the entry, and the app sees each blob exactly once. */
  cursor: Cursor;
  content: InboxContent;
}

/** This device's blobs by state. */
export interface BlobCounts {
  queuedCount: number;
  sentCount: number;
  deliveredCount: number;
}

export interface MemberStatus extends BlobCounts {
  deviceId: DeviceId;
  /** Another user has chosen it, so show it as text. */
  name: string;
  mayChangeRoster: boolean;
  /** The member of which it is a restored backup or a clone. */
  previousId?: DeviceId;
  /** Why the relay has refused its copies. */
  refusal?: RefusalReason;
  /** Blobs of any sender that this device has and the member has not received. */
  unacknowledgedCount: number;
  hasDeferredHistory: boolean;
  /** When this device last read a message from it. */
  lastSeen?: Date;
}

export interface RequestedChange {
  deviceId: DeviceId;
  isAddition: boolean;
  isForced: boolean;
}

export interface RejectedChange {
  change: RequestedChange;
  rejection: string;
}

export interface Status extends BlobCounts {
  deviceId: DeviceId;
  /** This device included. Empty while it waits to be added. */
  members: MemberStatus[];
  /** Blobs that are known to exist and have not arrived. */
  missingCount: number;
  deferredCount: number;
  /** The members whose answer about the missing blobs is outstanding. */
  silentMembers: DeviceId[];
  /** Set while the device does not know which blobs exist. */
  waitCause?: WaitCause;
  /** Blobs of any sender that the group could lose with this device. */
  exclusiveCount: number;
  inboxCount: number;
  ownBlobCount: number;
  /** The oldest valid cursor. */
  prunedCursor?: Cursor;
  /** Roster changes that are made or rejected at the next connection. */
  pendingChangeCount: number;
  queuedChanges: RequestedChange[];
}

/** A committed change of the device. */
export type ClientEvent =
  | { type: "accepted"; key?: string; receipt: SendReceipt }
  | ({ type: "sent" | "delivered"; key?: string } & BlobId)
  | ({ type: "refused"; key?: string; recipient: DeviceId; reason: RefusalReason } & BlobId)
  | { type: "inboxAdvanced" | "removed" | "forked" | "upgradeConflict" }
  | { type: "waiting"; missingCount: number; silentMembers: DeviceId[] }
  | { type: "synced"; memberCount: number; deferredCount: number }
  /** The storage is a restored backup or a clone, and continues as a new device. */
  | { type: "restored"; deviceId: DeviceId; previousId: DeviceId }
  | { type: "memberAdded"; deviceId: DeviceId; name: string; addedBy: DeviceId; previousId?: DeviceId }
  | { type: "memberRemoved"; deviceId: DeviceId; name: string; removedBy: DeviceId }
  | { type: "changeFinished"; rejection?: string }
  /** Events may be missing, because another tab has taken over. Read the inbox and the status. */
  | { type: "resubscribed" };

export type ConnectionState = { type: "offline" | "connected" } | { type: "connecting"; lastError?: string };

/** How far `syncOnce` got. Whatever it received is committed in every case. */
export type SyncOutcome =
  | { type: "synced" | "notInGroup" | "removed" }
  | { type: "waiting"; missingCount: number; silentMembers: DeviceId[] }
  | { type: "timedOut"; connection: ConnectionState };

export type SyncPhase =
  | { type: "pending" | "notInGroup" | "removed" | "forked" }
  | { type: "waiting"; missingCount: number }
  | { type: "synced"; memberCount: number; deferredCount: number };

/** The latest state, for progress displays. Its counts start when a tab begins to lead. */
export interface Progress {
  deviceId: DeviceId;
  connection: ConnectionState;
  phase: SyncPhase;
  silentMembers: DeviceId[];
  isAdded: boolean;
  /** The ID that this device had before the event `restored`. */
  previousId?: DeviceId;
  /** The mailbox is drained, and nothing is left to upload except refused copies. */
  isIdle: boolean;
  pushState: "unset" | "pending" | "registered" | "rejected";
  uploadedBytes: number;
  downloadedBytes: number;
  lastSentSeq: number;
  lastDeliveredSeq: number;
  /** Why a commit failed, until the client has caught up again, or why the client has stopped. */
  storageError?: ErrorDetails;
  /** Why the last call of the credit source gave no token. */
  creditError?: string;
  /** `unauthorized` or `upgradeRequired`, while the relay rejects this device. */
  rejection?: ErrorDetails;
}

export interface ErrorDetails {
  kind: ErrorKind;
  message: string;
  /** The same call can succeed later. */
  isRetryable: boolean;
}

/** The kinds of the Rust client, and three of this package. */
export type ErrorKind =
  /** The browser has deleted the database or its key. Call `Client.erase`, and link the device again. */
  | "storageLost"
  /** Another Node process has the directory open. */
  | "storageLocked"
  /** The leading tab closed during a call that cannot be repeated safely, and that may have been committed. */
  | "interrupted"
  | "invalidArgument"
  | "deviceExists"
  | "deviceNotFound"
  | "wrongStorageKey"
  | "unsupportedVersion"
  | "storageFull"
  | "storageCorrupt"
  | "storageFailed"
  | "notInGroup"
  | "removed"
  | "membershipRejected"
  | "unknownDevice"
  | "unknownBlob"
  | "unknownCursor"
  | "blobTooLarge"
  | "refused"
  | "relayKeyMismatch"
  | "closed"
  | "timedOut"
  | "unauthorized"
  | "upgradeRequired"
  | "missingBlobs"
  | "exclusiveBlobs"
  | "linkCodeUsed"
  | "notPermitted"
  | "forked"
  | "pushRejected"
  | "leavePending"
  | "invalidArchive"
  | "other";
