package example.larchmere.blindlot

import mobile.Mobile

/** Why a call failed. A code never changes its meaning. The manual's page on integration describes each. */
public enum class ErrorCode(public val id: String) {
    UNTRUSTED_LOG("untrusted-log"),
    SPLIT_VIEW("split-view"),
    STALE_LOG("stale-log"),
    WRONG_CLOCK("wrong-clock"),
    FLEET_TOO_SMALL("fleet-too-small"),
    UNTRUSTED_NODE("untrusted-node"),
    UPDATE_APP("update-app"),
    OFFLINE("offline"),
    UNAVAILABLE("unavailable"),
    BUSY("busy"),
    STEERING_SUSPECTED("steering-suspected"),
    SAME_WORDS("same-words"),
    INTERRUPTED("interrupted"),
    UNAUTHORIZED("unauthorized"),
    BARRED("barred"),
    QUOTA_EXCEEDED("quota-exceeded"),
    TOO_LARGE("too-large"),
    REJECTED("rejected"),
    UNKNOWN_MODEL("unknown-model"),
    TRUNCATED("truncated"),
    EMPTY_ANSWER("empty-answer"),
    MODEL_FAILED("model-failed"),
    STORAGE_FAILED("storage-failed"),
    INVALID_CONFIG("invalid-config"),
    ;

    /** Whether the client refused on grounds of trust. */
    public val isRefusal: Boolean get() = Mobile.isRefusal(id)

    /** What a patient can do about it, in English. */
    public val advice: String get() = Mobile.advice(id)

    /** The name of the string resource that holds [advice], for an app to translate. */
    public val adviceKey: String get() = "blindlot_" + id.replace('-', '_')
}

/** A failed call. Show the user the [code]'s advice. The message is for programmers, and holds no part of a question. */
public class BlindlotException(public val code: ErrorCode, message: String) : Exception(message) {
    /** Is [Verification.timing] for a call that failed, or empty. */
    public var timing: String = ""
        internal set
}

/** Runs a call of the binding, and gives its error a type. */
internal fun <T> typed(call: () -> T): T = try {
    call()
} catch (e: Exception) {
    val message = e.message.orEmpty()
    val id = Mobile.errorCode(message)
    // A cancelled coroutine never sees its call's error, so this one means that the client was closed.
    check(id != "canceled") { "the client is closed" }
    val code = ErrorCode.entries.find { it.id == id } ?: throw e
    throw BlindlotException(code, message)
}
