package example.larchmere.chat

import org.junit.internal.TextListener
import org.junit.runner.JUnitCore
import kotlin.system.exitProcess

/** Runs one class of tests. All reports go to standard error, since Driver speaks on standard output. */
fun main(args: Array<String>) {
    System.setOut(System.err)
    val junit = JUnitCore().apply { addListener(TextListener(System.err)) }
    exitProcess(if (junit.run(Class.forName(args[0])).wasSuccessful()) 0 else 1)
}
