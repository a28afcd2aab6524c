import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.util.Properties;

/** Runs Debezium's engine with the settings given as NAME=VALUE, and prints each event. */
public final class DebeziumEvents {
    private DebeziumEvents() {}

    public static void main(String[] arguments) {
        var settings = new Properties();
        for (var argument : arguments) {
            var pair = argument.split("=", 2);
            settings.setProperty(pair[0], pair[1]);
        }
        DebeziumEngine.create(Json.class).using(settings)
                .notifying(event -> System.out.println("event " + event.value()))
                .using((isFine, words, error) -> {
                    System.out.println("ended: " + words);
                    Runtime.getRuntime().halt(1);
                })
                .build().run();
    }
}
