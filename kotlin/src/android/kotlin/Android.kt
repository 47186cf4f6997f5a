package example.larchmere.blindlot

import android.app.Activity
import android.app.Application
import android.content.Context
import android.net.ConnectivityManager
import android.net.Network
import android.os.Bundle
import java.io.File

/**
 * Returns the app's client, for the contents of a device.json. Its state is in a folder that Android does not back up.
 * Until it is closed, it calls [Blindlot.networkChanged] by itself, when the device changes networks and when the app wakes.
 *
 * [account] gives the user's JWT, or null if the user is signed out. An exception from it counts as an outage.
 */
public suspend fun Blindlot.Companion.open(context: Context, config: ByteArray, account: (suspend () -> String?)? = null): Blindlot {
    val app = context.applicationContext as Application
    val client = open(config, File(app.noBackupFilesDir, "blindlot"), account)
    client.closeWith(Surroundings(app, client::networkChanged))
    return client
}

/** What a patient can do about it, from the string resources, and so in the app's language if it translates them. */
public fun ErrorCode.advice(context: Context): String = context.getString(context.resources.getIdentifier(adviceKey, "string", context.packageName))

/** Calls [onChange] when the default network becomes another, and when the app comes back from the background. */
internal class Surroundings(private val app: Application, private val onChange: () -> Unit) :
    ConnectivityManager.NetworkCallback(),
    Application.ActivityLifecycleCallbacks,
    AutoCloseable {
    private val connectivity = app.getSystemService(Context.CONNECTIVITY_SERVICE) as ConnectivityManager

    // Android reports the present network at once, which is no change.
    @Volatile private var network: Network? = connectivity.activeNetwork

    // Only the main thread uses these.
    private val visible = mutableSetOf<Activity>()
    private var isAsleep = false

    init {
        connectivity.registerDefaultNetworkCallback(this)
        app.registerActivityLifecycleCallbacks(this)
    }

    override fun close() {
        connectivity.unregisterNetworkCallback(this)
        app.unregisterActivityLifecycleCallbacks(this)
    }

    override fun onAvailable(network: Network) {
        if (network != this.network) onChange()
        this.network = network
    }

    override fun onLost(network: Network) {
        this.network = null
    }

    override fun onActivityStarted(activity: Activity) {
        visible += activity
        if (isAsleep) onChange()
        isAsleep = false
    }

    override fun onActivityStopped(activity: Activity) {
        visible -= activity
        isAsleep = visible.isEmpty() && !activity.isChangingConfigurations
    }

    override fun onActivityCreated(activity: Activity, state: Bundle?) = Unit

    override fun onActivityResumed(activity: Activity) = Unit

    override fun onActivityPaused(activity: Activity) = Unit

    override fun onActivitySaveInstanceState(activity: Activity, state: Bundle) = Unit

    override fun onActivityDestroyed(activity: Activity) = Unit
}
