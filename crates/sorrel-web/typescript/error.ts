import type { ErrorDetails, ErrorKind } from "./types.js";

/** Why a call failed. */
export class SorrelError extends Error implements ErrorDetails {
  override readonly name = "SorrelError";

  constructor(
    readonly kind: ErrorKind,
    message: string,
    readonly isRetryable = false,
  ) {
    super(message);
  }
}

/** Returns a form of `error` that keeps its kind in a message. A foreign one gets `defaultKind`. */
export function describeError(error: unknown, defaultKind: ErrorKind = "other"): ErrorDetails {
  if (typeof error === "object" && error !== null && "isRetryable" in error) {
    const { kind, message, isRetryable } = error as ErrorDetails;
    return { kind, message, isRetryable };
  }
  return { kind: defaultKind, message: String(error), isRetryable: false };
}

export function restoreError({ kind, message, isRetryable }: ErrorDetails): SorrelError {
  return new SorrelError(kind, message, isRetryable);
}
