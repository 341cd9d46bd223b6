import java.util.stream.IntStream;

/** The java job: the launcher compiles this file in memory and runs it. */
public class Start {
  public static void main(String[] arguments) {
    System.out.println(IntStream.rangeClosed(1, 1000).map(value -> value * value).sum());
  }
}
