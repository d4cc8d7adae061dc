package dev.zaffre.bench.workload;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.zaffre.bench.data.DayRange;

/** A query with its parameters, whose answer an oracle can compute. */
@JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
@JsonSubTypes({@JsonSubTypes.Type(WorkloadQuery.class), @JsonSubTypes.Type(AdHocQuery.class)})
public sealed interface RetailQuery permits WorkloadQuery, AdHocQuery {
    /** Returns the name of its template. */
    @JsonIgnore
    String getName();

    /** Returns the days of the sales that it reads. */
    @JsonIgnore
    DayRange getDays();

    @JsonIgnore
    boolean isOrdered();

    String toSql();
}
