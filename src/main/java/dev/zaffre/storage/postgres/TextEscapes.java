package dev.zaffre.storage.postgres;

/** The backslash escapes of COPY's text format. */
public final class TextEscapes {
    public static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";

    /** The letter for each of {@link #CONTROL_CHARACTERS}. */
    static final String CONTROL_ESCAPES = "bfnrtv";

    private TextEscapes() {}

    /** Writes up to two bytes for each of {@code text}, and returns the end address. */
    public static long writeEscaped(byte[] text, char delimiter, long address) {
        for (byte character : text) {
            int index = character >= ' ' ? -1 : CONTROL_CHARACTERS.indexOf(character);
            if (index >= 0 || character == delimiter || character == '\\') {
                address = BinaryFormat.writeByte('\\', address);
            }
            address = BinaryFormat.writeByte(index < 0 ? character : CONTROL_ESCAPES.charAt(index), address);
        }
        return address;
    }
}
