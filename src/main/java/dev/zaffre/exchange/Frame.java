package dev.zaffre.exchange;

import dev.zaffre.memory.Buffer;

/** A borrowed, encoded batch. */
public record Frame(Buffer bytes, FrameTag tag) {}
