package peers;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/** The steps of a measurement; harness/system.py states their contracts. */
public interface Peer {
  void startServers() throws Exception;

  void loadChanges(String inputPath) throws Exception;

  void flushBuffers() throws Exception;

  void exportViews(String outputDirectory) throws Exception;

  /** Executes each line of stdin and replies "done". Exits the JVM on an error or at the end of stdin. */
  default void serveCommands() {
    PrintStream replies = System.out;
    System.setOut(System.err);
    try (BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      for (String line; (line = commands.readLine()) != null; replies.println("done")) {
        String[] words = line.split(" ", 2);
        switch (words[0]) {
          case "start": startServers(); break;
          case "load": loadChanges(words[1]); break;
          case "flush": flushBuffers(); break;
          case "export": exportViews(words[1]); break;
          default: throw new IllegalArgumentException("unknown command: " + line);
        }
      }
    } catch (Throwable error) {
      error.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }
}
