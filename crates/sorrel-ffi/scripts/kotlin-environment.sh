# shellcheck shell=bash
# Sourced from the repository root. Installs Kotlin into target/kotlin (with micromamba) and JNA
# (with apt-get) unless KOTLIN_HOME and JNA_JAR name existing installations.
if [[ -z ${KOTLIN_HOME:-} ]]; then
    kotlin_prefix=$PWD/target/kotlin
    [[ -x $kotlin_prefix/bin/kotlinc ]] ||
        micromamba create --quiet --yes --prefix "$kotlin_prefix" -c conda-forge kotlin=2.3
    KOTLIN_HOME=$kotlin_prefix/libexec/kotlin
    export JAVA_HOME=$kotlin_prefix/lib/jvm
    export PATH=$JAVA_HOME/bin:$PATH
fi
if [[ -z ${JNA_JAR:-} ]]; then
    JNA_JAR=/usr/share/java/jna.jar
    if [[ ! -f $JNA_JAR ]]; then
        apt-get update --quiet
        apt-get install --quiet --yes libjna-java
    fi
fi
KOTLIN_CLASSPATH=$JNA_JAR
for library in kotlin-stdlib kotlin-test kotlinx-coroutines-core-jvm; do
    KOTLIN_CLASSPATH+=:$KOTLIN_HOME/lib/$library.jar
done

# Compiles the bindings of LIBRARY_DIRECTORY/libsorrel_ffi.so and SOURCE into OUTPUT_DIRECTORY, and
# writes the `java` arguments that run them to OUTPUT_DIRECTORY/java-arguments.
compile_kotlin() {
    local library_directory=$1 source=$2 output_directory=$3
    crates/sorrel-ffi/scripts/generate-bindings kotlin \
        "$library_directory/libsorrel_ffi.so" "$output_directory/source"
    "$KOTLIN_HOME/bin/kotlinc" -nowarn -classpath "$KOTLIN_CLASSPATH" \
        -d "$output_directory/program.jar" "$output_directory/source" "$source"
    printf '"%s"\n' --enable-native-access=ALL-UNNAMED "-Djna.library.path=$library_directory" \
        "-Djava.library.path=/usr/lib/$(uname -m)-linux-gnu/jni" \
        -classpath "$KOTLIN_CLASSPATH:$output_directory/program.jar" \
        >"$output_directory/java-arguments"
}
