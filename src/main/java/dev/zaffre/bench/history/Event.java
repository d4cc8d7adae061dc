package dev.zaffre.bench.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One line of a history file. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event permits Header, QueryTrace, ChangeTrace, TableRead, ProfileRead, Fault, Sample {}
