openapi: 3.0.3
info:
  title: Zaffre HTTP API
  version: "1"
  description: Submit SQL to a coordinator, and read its spooled result in pages of any size.
  license:
    name: Apache-2.0
security:
  - {}
  - token: []
paths:
  /v1/queries:
    get:
      operationId: listQueries
      summary: List the open queries that the client may see, by state and then oldest first.
      parameters:
        - name: state
          in: query
          schema: {$ref: "#/components/schemas/State"}
        - name: search
          in: query
          description: A part of the SQL in any case and spacing, a user's name, or the start of a query id.
          schema: {type: string}
        - name: offset
          in: query
          schema: {type: integer, format: int64, minimum: 0, default: 0}
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
      responses:
        "200":
          description: A range of the matching queries.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/QueryList"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: submitQuery
      summary: Plan, admit and start a query.
      parameters:
        - name: Idempotency-Key
          in: header
          description: >-
            A random value, such as a UUID. A submission that repeats it gets the same query, until that query
            fails, is deleted or expires.
          schema: {type: string, pattern: "^[!-~]{16,128}$"}
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Submission"}
      responses:
        "201":
          description: The query is admitted.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SubmittedQuery"}
        "503":
          description: BUSY. The cluster has no room for the query now.
          headers:
            Retry-After:
              required: true
              description: Seconds to wait before submitting again.
              schema: {type: integer}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ErrorBody"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}:
    parameters:
      - $ref: "#/components/parameters/QueryId"
    get:
      operationId: getQueryStatus
      summary: Get the state and the statistics of a query.
      responses:
        "200":
          description: The status of an open or recently deleted query.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/QueryStatus"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteQuery
      summary: Cancel a query, and free its workers and its spool space.
      responses:
        "204":
          description: The query is deleted, now or earlier.
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/rows:
    parameters:
      - $ref: "#/components/parameters/QueryId"
    get:
      operationId: fetchPage
      summary: Fetch a page. The Accept header selects its format.
      parameters:
        - name: offset
          in: query
          description: The first row. Unless the query retains its rows, those before it are discarded.
          schema: {type: integer, format: int64, minimum: 0, default: 0}
        - name: limit
          in: query
          description: The number of rows.
          schema: {type: integer, format: int64, minimum: 1, default: 1000}
        - name: acknowledge
          in: query
          description: Discards the retained rows before this one. At most offset.
          schema: {type: integer, format: int64, minimum: 0, default: 0}
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: Exactly limit rows, unless the result ends first. Repeating a fetch returns the same rows.
          headers:
            Zaffre-Row-Count:
              required: true
              description: The number of rows in this page.
              schema: {type: integer, format: int64}
            Zaffre-End-Of-Results:
              required: true
              description: Whether the result ends with this page.
              schema: {type: boolean}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Page"}
            application/vnd.apache.arrow.stream:
              schema: {type: string, format: binary, description: One self-contained Arrow IPC stream.}
            text/csv:
              schema:
                type: string
                description: >-
                  RFC 4180. The page at offset 0 starts with the column names. NULL is an empty field, and an empty
                  string is "". With "Accept: text/csv; newline=lf", lines end with LF instead of CRLF.
        "202":
          description: The page is not complete after wait. Ask again.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PendingPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}/plan:
    parameters:
      - $ref: "#/components/parameters/QueryId"
    get:
      operationId: getQueryPlan
      summary: Get the fragments of an open query, with the statistics of their steps.
      responses:
        "200":
          description: The plan.
          content:
            application/json:
              schema:
                type: object
                required: [query_id, sql, error, plan]
                properties:
                  query_id: {type: string}
                  sql: {type: string, description: "The first 10,000 characters."}
                  error: {$ref: "#/components/schemas/Error"}
                  plan: {$ref: "#/components/schemas/Plan"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Get the spool use and the workers of this coordinator.
      responses:
        "200":
          description: The state of the cluster, as this coordinator sees it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: listHistory
      summary: List the open and the recent statements of this coordinator.
      parameters:
        - {name: state, in: query, schema: {type: string, enum: [QUEUED, RUNNING, SPOOLED, FINISHED, FAILED, CANCELLED, REFUSED]}}
        - {name: order, in: query, schema: {type: string, enum: [NEWEST, SLOWEST], default: NEWEST}}
        - {name: search, in: query, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: A range of the matches. Each has the columns of system.queries, with times in microseconds since 1970. A sum that is not known yet is 0.
          content:
            application/json:
              schema:
                type: object
                required: [queries, match_count]
                properties:
                  queries: {type: array, items: {type: object}}
                  match_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables:
    get:
      operationId: listTables
      summary: List the tables and views on which the client has a privilege.
      parameters:
        - {name: search, in: query, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: A range of the matches. Each has the columns of system.tables.
          content:
            application/json:
              schema:
                type: object
                required: [tables, match_count]
                properties:
                  tables: {type: array, items: {type: object}}
                  match_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/openapi.yaml:
    get:
      operationId: getDescription
      summary: Get this description.
      security: []
      responses:
        "200":
          description: An OpenAPI document.
          content:
            application/yaml:
              schema: {type: string}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Required if the coordinator has access.users_file.
  parameters:
    QueryId:
      name: id
      in: path
      required: true
      schema: {type: string}
    Wait:
      name: wait
      in: query
      description: How long to wait for the page to be complete, such as 500ms or 2m.
      schema: {type: string, default: 30s}
  responses:
    Error:
      description: An error, with the 4xx or 5xx status of its code.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorBody"}
  schemas:
    Submission:
      type: object
      required: [sql]
      additionalProperties: false
      properties:
        sql: {type: string, description: One statement.}
        parameters:
          type: array
          description: The values of ? or $1. Pass a date or timestamp as a string.
          items:
            nullable: true
            description: >-
              A string, a number, a boolean, null, or an object with a type (DECIMAL, NUMERIC, REAL, DOUBLE, TIMESTAMP, TIMESTAMPTZ or INTERVAL)
              and a string as its value.
        limit:
          type: integer
          format: int64
          minimum: 1
          description: Includes the first page, of this many rows, in the response.
        wait: {type: string, default: 30s, description: How long to wait for that page.}
        settings:
          type: object
          additionalProperties: false
          properties:
            timezone: {type: string, default: UTC, description: The time zone of the session.}
            use_materialized_views: {type: string, default: "on", description: With "off" the statement reads only base tables.}
            disabled_optimizer_rules: {type: string, default: "", description: Comma-separated names from system.optimizer_rules.}
        retain:
          type: boolean
          default: false
          description: Keeps fetched rows until they are acknowledged, for random access and parallel fetches.
        durable:
          type: boolean
          default: false
          description: Syncs the result to the coordinator's disk once it is spooled.
    SubmittedQuery:
      type: object
      required: [query_id, state, columns]
      properties:
        query_id: {type: string}
        state: {$ref: "#/components/schemas/State"}
        columns:
          type: array
          items: {$ref: "#/components/schemas/Column"}
        page: {$ref: "#/components/schemas/Page"}
        error: {$ref: "#/components/schemas/Error"}
    Column:
      type: object
      required: [name, type]
      properties:
        name: {type: string}
        type: {type: string, example: "DECIMAL(12,2)"}
    State:
      type: string
      enum: [QUEUED, RUNNING, SPOOLED, FAILED, CANCELLED]
    Value:
      nullable: true
      description: >-
        A string, a number, a boolean or null. In a page, DECIMAL, NUMERIC, DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL, VARBINARY (Base64), NaN and the
        infinities are strings.
    Page:
      type: object
      required: [rows, next_offset, end_of_results]
      properties:
        rows:
          type: array
          items:
            type: array
            items: {$ref: "#/components/schemas/Value"}
        next_offset: {type: integer, format: int64}
        end_of_results: {type: boolean}
    PendingPage:
      type: object
      required: [state, next_offset, end_of_results]
      properties:
        state: {$ref: "#/components/schemas/State"}
        next_offset: {type: integer, format: int64}
        end_of_results: {type: boolean}
    QueryStatus:
      type: object
      required: [query_id, state, row_count, durable, error, stats]
      properties:
        query_id: {type: string}
        state: {$ref: "#/components/schemas/State"}
        row_count: {type: integer, format: int64, description: The rows spooled so far.}
        durable: {type: boolean, description: Whether the result survives a crash or power loss of the coordinator.}
        error: {$ref: "#/components/schemas/Error"}
        stats: {$ref: "#/components/schemas/Statistics"}
    Statistics:
      type: object
      additionalProperties: true
      required: [queued_ms, elapsed_ms, result_bytes, spool_bytes]
      properties:
        queued_ms: {type: number, description: From submission until planning started.}
        planning_ms: {type: number}
        elapsed_ms: {type: number, description: "From submission until the query was spooled or failed, or until now."}
        spooled_after_ms: {type: number, nullable: true}
        released_after_ms: {type: number, nullable: true, description: Until every worker had released the query.}
        worker_cpu_ms: {type: number}
        retry_count: {type: integer, description: Restarts after the loss of a worker.}
        result_bytes: {type: integer, format: int64, description: The encoded size of the rows so far.}
        spool_bytes: {type: integer, format: int64, description: The spool space that the query holds now.}
        progress:
          type: number
          nullable: true
          description: The share of the splits that are read, at most 0.99 until the query is SPOOLED.
        completed_splits: {type: integer, format: int64, nullable: true, description: Only while the query is RUNNING.}
        total_splits: {type: integer, format: int64, nullable: true, description: Only while the query is RUNNING.}
    QueryList:
      type: object
      required: [queries, match_count, counts_by_state]
      properties:
        queries:
          type: array
          items: {$ref: "#/components/schemas/QuerySummary"}
        match_count: {type: integer}
        counts_by_state:
          type: object
          description: All queries that the client may see, whatever the filters.
          additionalProperties: {type: integer}
    QuerySummary:
      type: object
      required: [query_id, user, state, progress, row_count, spool_bytes, elapsed_ms, sql]
      properties:
        query_id: {type: string}
        user: {type: string}
        state: {$ref: "#/components/schemas/State"}
        progress: {type: number, nullable: true}
        row_count: {type: integer, format: int64}
        spool_bytes: {type: integer, format: int64}
        elapsed_ms: {type: number}
        sql: {type: string, description: The first 200 characters.}
    Plan:
      type: object
      nullable: true
      required: [images, fragments]
      properties:
        images:
          type: array
          items:
            type: object
            description: The build side of joins. Only that of a subquery has a plan.
            required: [id, description, plan]
            properties:
              id: {type: integer}
              description: {type: string}
              plan: {$ref: "#/components/schemas/Plan"}
        fragments:
          type: array
          description: A fragment's id is its index, and the last one is the root.
          items: {$ref: "#/components/schemas/Fragment"}
    Fragment:
      type: object
      required: [id, placement, estimated_input_row_count, input_fragment_ids, steps]
      properties:
        id: {type: integer}
        placement: {type: string, enum: [SOURCE, PARTITIONED, SINGLE, ROOT]}
        estimated_input_row_count: {type: integer, format: int64}
        input_fragment_ids: {type: array, items: {type: integer}}
        steps:
          type: array
          items:
            type: object
            required: [description, statistics]
            properties:
              description: {type: string}
              statistics: {$ref: "#/components/schemas/StepStatistics"}
    StepStatistics:
      type: object
      nullable: true
      description: Only EXPLAIN ANALYZE measures more than the tasks and the rows.
      properties:
        task_count: {type: integer, format: int64}
        row_count: {type: integer, format: int64}
        byte_count: {type: integer, format: int64}
        run_nanos: {type: integer, format: int64}
        wait_nanos: {type: integer, format: int64}
        peak_memory_bytes: {type: integer, format: int64}
        removed_row_count: {type: integer, format: int64}
    Cluster:
      type: object
      required: [coordinator_id, ready, user, spool, workers]
      properties:
        coordinator_id: {type: string}
        ready: {type: boolean}
        user: {type: string, description: The name of the client that asked.}
        spool:
          type: object
          properties:
            memory_bytes: {type: integer, format: int64}
            memory_limit: {type: integer, format: int64}
            disk_bytes: {type: integer, format: int64}
            disk_limit: {type: integer, format: int64}
            committed_bytes: {type: integer, format: int64, description: Used or reserved.}
        warnings: {type: array, items: {type: string}}
        loads:
          type: array
          description: The running table commands, for an admin.
          items:
            type: object
            properties:
              command: {type: string}
              progress:
                type: object
                properties:
                  completed_row_count: {type: integer, format: int64}
                  row_count: {type: integer, format: int64}
        workers:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              address: {type: string}
              state: {type: string, enum: [ACTIVE, SUSPECT, DRAINED, STOPPING, WARMING_UP, ABSENT]}
              thread_count: {type: integer}
              task_count: {type: integer, format: int64}
              memory_bytes: {type: integer, format: int64, description: Held for the queries of all coordinators.}
              memory_limit: {type: integer, format: int64}
    ErrorBody:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      nullable: true
      required: [code, message, retryable]
      properties:
        code: {type: string, example: INVALID_SQL}
        message: {type: string}
        retryable: {type: boolean, description: Whether submitting the query again may help.}
