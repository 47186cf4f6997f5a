<?xml version="1.0" encoding="utf-8"?>
<!-- What a patient can do about each error. Each name is an ErrorCode's adviceKey.
     Keep "in the same words" in a translation: a reworded question is shown to one more computer. -->
<resources>
    <string name="blindlot_untrusted_log">The app could not confirm that the service is private. Try again later, and tell the app\'s makers if this lasts.</string>
    <string name="blindlot_split_view">The service failed a privacy check. Do not use it for now, and tell the app\'s makers.</string>
    <string name="blindlot_stale_log">The app could not confirm that the service is up to date. Check this device\'s date and time, or try again later.</string>
    <string name="blindlot_wrong_clock">This device\'s date or time looks wrong. Correct it, then try again.</string>
    <string name="blindlot_fleet_too_small">Too little of the service is running to keep your question private. Try again later.</string>
    <string name="blindlot_untrusted_node">The computer that would answer failed a privacy check. Try again later, and tell the app\'s makers if this lasts.</string>
    <string name="blindlot_update_app">Update the app to keep asking questions.</string>
    <string name="blindlot_offline">Check your internet connection, and sign in to the network if it asks.</string>
    <string name="blindlot_unavailable">The service did not answer. Ask again in a moment, in the same words.</string>
    <string name="blindlot_busy">The service is busy. Ask again in a moment, in the same words.</string>
    <string name="blindlot_steering_suspected">Several questions have not got through. Wait a little, then ask again in the same words, which keeps your question most private.</string>
    <string name="blindlot_same_words">An earlier question in these words was stopped or did not finish. To keep it private, the app must wait before it asks it again.</string>
    <string name="blindlot_interrupted">The answer broke off, so do not rely on it. Ask again, in the same words.</string>
    <string name="blindlot_unauthorized">Sign in again.</string>
    <string name="blindlot_barred">This account is not allowed to ask questions. Contact support if you think that is a mistake.</string>
    <string name="blindlot_quota_exceeded">You have used today\'s questions. Try again tomorrow.</string>
    <string name="blindlot_too_large">That is too much to send at once. A question and its photos may hold 32 MB.</string>
    <string name="blindlot_rejected">The service could not read that question. Try other words, or another photo.</string>
    <string name="blindlot_unknown_model">The app asked for a model that the service does not have. Update it, or tell its makers.</string>
    <string name="blindlot_truncated">The answer was too long and is not complete, so do not rely on it. Ask for a shorter one.</string>
    <string name="blindlot_empty_answer">The answer was empty. Ask in other words.</string>
    <string name="blindlot_model_failed">The model failed while it worked on this question, which may well be sound. Ask again, and in other words if it fails again.</string>
    <string name="blindlot_storage_failed">The app could not save to this device. Free some space, then try again.</string>
    <string name="blindlot_invalid_config">The app is not set up correctly. Update it, or tell its makers.</string>
</resources>
