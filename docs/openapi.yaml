openapi: 3.1.0
info:
  title: Tallyhall
  version: 0.9.0
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Checks, charges and reserves usage against limits, exactly once. Any node accepts any request.
    Every answer is JSON with a `status`, and a refusal is never a 2xx. `moving` and `busy` mean that
    this attempt charged nothing; `unknown` means that it may have. Resend all three with the same key.
    A `replayed` answer that a node's own resend may have caused has the header `Tallyhall-Resent`.
    Send back the highest `Tallyhall-Epoch` header that an answer has had; a node with a lower epoch answers `busy`.
servers:
  - url: http://127.0.0.1:7400
    description: ./tallyhall dev, which asks for no token
security: [{ bearer: [] }, {}]
tags:
  - name: decisions
  - name: limits
  - name: plans
  - name: line items
  - name: admin
  - name: backup
    description: What `tallyhall backup` and `restore` ask of one particular node, with the admin scope. Use the commands.
  - name: health

paths:
  /v1/charge:
    post:
      operationId: charge
      tags: [decisions]
      summary: Check and charge
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Charge" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Allowed" } } }
        "410": { $ref: "#/components/responses/Closed" }
        "429": { $ref: "#/components/responses/Denied" }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/reserve:
    post:
      operationId: reserve
      tags: [decisions]
      summary: Check and hold
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Reserve" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Allowed" } } }
        "410": { $ref: "#/components/responses/Closed" }
        "429": { $ref: "#/components/responses/Denied" }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/commit:
    post:
      operationId: commit
      tags: [decisions]
      summary: Turn a hold into usage, and release the rest
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Commit" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Committed" } } }
        "410": { $ref: "#/components/responses/Closed" }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/report:
    post:
      operationId: report
      tags: [decisions]
      summary: Give a reserved key's total work so far, which is billed once
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Report" } } }
      responses:
        "200":
          description: "`committed` for a final report, and otherwise `reported`"
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Reported"
                  - $ref: "#/components/schemas/Committed"
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/record:
    post:
      operationId: record
      tags: [decisions]
      summary: Bill work that is done already; never denied
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Record" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Committed" } } }
        "410": { $ref: "#/components/responses/Closed" }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/release:
    post:
      operationId: release
      tags: [decisions]
      summary: Give a hold back, or close an unseen key
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/KeyOnly" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Released" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/extend:
    post:
      operationId: extend
      tags: [decisions]
      summary: Move an open hold's expiry later
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Extend" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Extended" } } }
        "410": { $ref: "#/components/responses/Closed" }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/check:
    post:
      operationId: check
      tags: [decisions]
      summary: Whether the amounts would fit now
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Check" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Allowed" } } }
        "429": { $ref: "#/components/responses/Denied" }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/refund:
    post:
      operationId: refund
      tags: [decisions]
      summary: Take a billed key's work off the invoice, once
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Refund" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Refunded" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/lookup:
    post:
      operationId: lookup
      tags: [decisions]
      summary: What was decided for a key
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/KeyOnly" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Found" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/gate:
    get:
      operationId: gate
      tags: [decisions]
      summary: Charge a request for a proxy
      description: |
        Each call is a new charge, also as a `HEAD`. The node makes its key, and refunds the charge if
        it answers `unknown` or finds that the caller has hung up. With `key_header` or `secret_header` it does neither.
        The proxy must keep its users from setting these headers. An unknown `Tallyhall-` header is `invalid`.
      parameters:
        - name: Tallyhall-Workspace
          in: header
          required: true
          schema: { $ref: "#/components/schemas/Text" }
        - name: Tallyhall-Meter
          in: header
          required: true
          schema: { $ref: "#/components/schemas/Name" }
        - name: Tallyhall-Subject
          in: header
          schema: { $ref: "#/components/schemas/Text" }
        - name: Tallyhall-Member
          in: header
          schema: { $ref: "#/components/schemas/Text" }
        - name: Tallyhall-Amount
          in: header
          schema: { $ref: "#/components/schemas/Amount", default: 1 }
        - name: deny
          in: query
          description: The code of a denial.
          schema: { enum: ["429", "403"], default: "429" }
        - name: key_header
          in: query
          description: A header with an id that the proxy makes for each request. A subject's repeated id is charged once.
          schema: { type: string }
        - name: secret_header
          in: query
          description: In place of `key_header`, for a random id that only the proxy knows.
          schema: { type: string }
        - name: attempt_header
          in: query
          description: In place of both, for an id that the proxy never repeats. The node refunds as for a key of its own.
          schema: { type: string }
        - name: quoted
          in: query
          description: Which of `workspace`, `subject` and `member` come in double quotes, with commas between. Quotes keep spaces at a name's ends.
          schema: { type: string }
        - name: unserved
          in: query
          description: With `secret_header`. The proxy has turned that request away, so its charge is refunded, or never made.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: OK
          headers:
            Tallyhall-Key: { description: The charge's key., schema: { type: string } }
            Tallyhall-Status: { description: The body's `status`. A denial has it too., schema: { type: string } }
            RateLimit:
              description: The tightest limit, what was left of it within the last second, and the seconds until it is whole again. A denial has it too. It may be absent.
              schema: { type: string, examples: ['"rate";r=412;t=37'] }
          content: { application/json: { schema: { $ref: "#/components/schemas/Allowed" } } }
        "202":
          description: "`unknown`, with `unserved`: the cluster has decided that the request is not billed"
          content: { application/json: { schema: { $ref: "#/components/schemas/Undecided" } } }
        "500":
          description: "`unknown`, with `unserved`: the withdrawal waits on this node's disk alone, so send it to another too"
          content: { application/json: { schema: { $ref: "#/components/schemas/Undecided" } } }
        "403":
          description: "`denied`, with `deny=403`; or else `forbidden`"
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Denied"
                  - $ref: "#/components/schemas/Refused"
        "429": { $ref: "#/components/responses/Denied" }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/gate/attempt:
    get:
      operationId: gateAttempt
      tags: [decisions]
      summary: Make an id for a proxy that cannot
      responses:
        "200":
          description: OK
          headers:
            Gate-Attempt: { description: A new id for `attempt_header`., schema: { type: string } }
          content:
            application/json:
              schema: { type: object, required: [status], properties: { status: { const: ok } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/batch:
    post:
      operationId: batch
      tags: [decisions]
      summary: Up to 1,000 calls, each decided alone
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Batch" } } }
      responses:
        "200":
          description: |
            With `Accept: application/x-ndjson`, a line for each call, in any order and as it is decided.
            If the response breaks off, the calls without a line are in doubt.
          content:
            application/json: { schema: { $ref: "#/components/schemas/BatchAnswers" } }
            application/x-ndjson: { schema: { $ref: "#/components/schemas/BatchLine" } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces:
    get:
      operationId: listWorkspaces
      tags: [limits]
      summary: List workspaces, in pages
      parameters:
        - $ref: "#/components/parameters/deleted_workspaces"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/page_size"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Workspaces" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}:
    put:
      operationId: putWorkspace
      tags: [plans]
      summary: Change a workspace's plan or settings, in one step
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PutWorkspace" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Workspace" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    get:
      operationId: getWorkspace
      tags: [plans]
      summary: Read a workspace's plan and settings
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/deleted_workspaces"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Workspace" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    delete:
      operationId: deleteWorkspace
      tags: [plans]
      summary: Delete all of a workspace's limits, keeping its usage
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/purge"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Workspace" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/plans:
    get:
      operationId: listPlans
      tags: [plans]
      summary: List the plans
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Plans" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/plans/{name}:
    put:
      operationId: putPlan
      tags: [plans]
      summary: Create or edit a plan
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PutPlan" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Plan" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    get:
      operationId: getPlan
      tags: [plans]
      summary: Read a plan
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Plan" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    delete:
      operationId: deletePlan
      tags: [plans]
      summary: Delete a plan, whose workspaces keep their limits
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Plan" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/plans/{name}/apply:
    post:
      operationId: applyPlan
      tags: [plans]
      summary: Give a plan to every workspace that has an earlier version of it
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Plan" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/usage:
    post:
      operationId: readManyUsages
      tags: [limits]
      summary: Read the usage of many workspaces
      parameters:
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/include_deleted"
        - $ref: "#/components/parameters/ended_from"
        - $ref: "#/components/parameters/ended_before"
        - $ref: "#/components/parameters/only_name"
        - $ref: "#/components/parameters/only_periods"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ReadManyUsages" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/ManyUsages" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/limits:
    get:
      operationId: listLimits
      tags: [limits]
      summary: List a workspace's limits
      parameters:
        - $ref: "#/components/parameters/workspace"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Limits" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/limits/{name}:
    put:
      operationId: putLimit
      tags: [limits]
      summary: Create, resize or replace a limit
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PutLimit" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/LimitAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    get:
      operationId: getLimit
      tags: [limits]
      summary: Read a limit
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/LimitAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    delete:
      operationId: deleteLimit
      tags: [limits]
      summary: Delete a limit, keeping its usage
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/LimitAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/limits/{name}/grants:
    post:
      operationId: grant
      tags: [limits]
      summary: Add to this period's limit, exactly once
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Grant" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Granted" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    get:
      operationId: listGrants
      tags: [limits]
      summary: List what is left of a limit's grants
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Balances" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/limits/{name}/grants/{key}:
    delete:
      operationId: takeBack
      tags: [limits]
      summary: Take back what is unspent of a grant
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/name"
        - { name: key, in: path, required: true, schema: { $ref: "#/components/schemas/Text" } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/TakenBack" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/grants:
    get:
      operationId: findGrants
      tags: [limits]
      summary: Find the grants made under a key
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/key"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Grants" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/usage:
    get:
      operationId: readUsage
      tags: [limits]
      summary: Read usage, now or in one of the last 40 periods
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/include_deleted"
        - $ref: "#/components/parameters/ended_from"
        - $ref: "#/components/parameters/ended_before"
        - $ref: "#/components/parameters/only_name"
        - $ref: "#/components/parameters/only_periods"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/UsageAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/subjects:
    get:
      operationId: listSubjects
      tags: [limits]
      summary: List the subjects that have usage or an override, in pages
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/page_size"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Subjects" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/subjects/{subject}/usage:
    get:
      operationId: readSubjectUsage
      tags: [limits]
      summary: Read a subject's usage, in this period or the last
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/at"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/UsageAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/subjects/{subject}/limits/{name}:
    put:
      operationId: putSubjectLimit
      tags: [limits]
      summary: Give one subject another size of a limit
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PutOverride" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/LimitAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    delete:
      operationId: deleteSubjectLimit
      tags: [limits]
      summary: Return one subject to the limit's own size
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/LimitAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/subjects/{subject}/members:
    get:
      operationId: listMembers
      tags: [limits]
      summary: List a subject's members, in pages
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/page_size"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Members" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/subjects/{subject}/members/{member}/usage:
    get:
      operationId: readMemberUsage
      tags: [limits]
      summary: Read a member's usage, in this period or the last
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/member"
        - $ref: "#/components/parameters/at"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/UsageAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/subjects/{subject}/members/{member}/limits/{name}:
    put:
      operationId: putMemberLimit
      tags: [limits]
      summary: Give one member another size of a limit
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/member"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PutOverride" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/LimitAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    delete:
      operationId: deleteMemberLimit
      tags: [limits]
      summary: Return one member to the limit's own size
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/member"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/LimitAnswer" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/overrides:
    post:
      operationId: setOverrides
      tags: [limits]
      summary: Set or end many overrides
      description: >-
        Each is made or refused alone. A malformed one makes the whole call `invalid`. After
        `unknown`, some may have been made, so resend them all under the same key.
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/idempotency_key"
        - name: Tallyhall-Ticket
          in: header
          description: As for one override, but a ticket has 19 digits for each of the call's subjects.
          schema: { type: string, pattern: "^(none|([0-9]{19})+)$" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SetOverrides" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/OverrideAnswers" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/holds:
    get:
      operationId: listHolds
      tags: [limits]
      summary: List open holds, in pages
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/page_size"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Holds" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/allotments:
    get:
      operationId: listAllotments
      tags: [limits]
      summary: Read each range's share of the budget, a range a page
      parameters:
        - $ref: "#/components/parameters/workspace"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Allotments" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/feed:
    get:
      operationId: readFeed
      tags: [line items]
      summary: Read the next line items. Following the cursor gives each exactly once
      parameters:
        - $ref: "#/components/parameters/cursor"
        - { name: workspace, in: query, description: Only this workspace's rows., schema: { $ref: "#/components/schemas/Text" } }
        - { name: part, in: query, description: "One of several parts, such as `3/16`.", schema: { type: string, pattern: "^[0-9]+/[0-9]+$" } }
        - { name: page_size, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 5000 } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/FeedPage" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/workspaces/{workspace}/usage/history:
    get:
      operationId: readHistory
      tags: [line items]
      summary: Read itemised usage for the last 48 hours or 40 UTC days
      parameters:
        - $ref: "#/components/parameters/workspace"
        - { name: by, in: query, required: true, schema: { enum: [hour, day] } }
        - { name: group, in: query, description: "The labels to tell apart, separated by commas.", schema: { type: string } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/History" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/status:
    get:
      operationId: readStatus
      tags: [admin]
      summary: What is unavailable, and why
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Health" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/nodes:
    get:
      operationId: listNodes
      tags: [admin]
      summary: List nodes
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Nodes" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/ranges:
    get:
      operationId: listRanges
      tags: [admin]
      summary: List ranges in key order
      parameters:
        - $ref: "#/components/parameters/workspace_filter"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Ranges" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/init:
    post:
      operationId: initCluster
      tags: [admin]
      summary: Found a cluster with this empty node in it
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Init" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/split:
    post:
      operationId: split
      tags: [admin]
      summary: Spread a workspace over at least this many ranges
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Split" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Ranges" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/move:
    post:
      operationId: move
      tags: [admin]
      summary: Move one replica
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Move" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Ranges" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/drain:
    post:
      operationId: drain
      tags: [admin]
      summary: Start moving every replica off a node
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Drain" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/remove:
    post:
      operationId: remove
      tags: [admin]
      summary: Forget a drained or dead node
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Remove" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/inventory:
    post:
      operationId: backupInventory
      tags: [backup]
      summary: This node's replicas and settings
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupInventoryCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/BackupInventory" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/barrier:
    post:
      operationId: backupBarrier
      tags: [backup]
      summary: An index with all that the range led here has acknowledged
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupBarrierCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/BackupBarrier" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/hold:
    post:
      operationId: backupHold
      tags: [backup]
      summary: Merge nothing into the range led here for a minute
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupBarrierCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/open:
    post:
      operationId: backupOpen
      tags: [backup]
      summary: Freeze a replica's image and records
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupOpenCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/BackupOpened" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/read:
    post:
      operationId: backupRead
      tags: [backup]
      summary: The next page of an export, or the last one again
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupReadCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/BackupPage" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/scan:
    post:
      operationId: backupScan
      tags: [backup]
      summary: As read, with a count and digest of the records in each window
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupScanCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/BackupPage" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/close:
    post:
      operationId: backupClose
      tags: [backup]
      summary: Let an export go
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupCloseCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/restore:
    post:
      operationId: backupRestore
      tags: [backup]
      summary: Log one step of a restore in the range led here
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupRestoreCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/RestoreStep" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/loaded:
    post:
      operationId: backupLoaded
      tags: [backup]
      summary: Whether a replica has all of a restore's keys within some bounds
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupLoadedCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/BackupLoaded" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/load:
    post:
      operationId: backupLoad
      tags: [backup]
      summary: Give a replica a page of a restore's keys
      requestBody:
        required: true
        content: { application/octet-stream: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/layout:
    post:
      operationId: backupLayout
      tags: [backup]
      summary: Where this node is, and the ranges that it leads
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupInventoryCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/BackupLayout" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/cut:
    post:
      operationId: backupCut
      tags: [backup]
      summary: Split a range that is led here, during a restore
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupCutCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/move:
    post:
      operationId: backupMove
      tags: [backup]
      summary: Move one replica for a restore
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupMoveCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/mark:
    post:
      operationId: backupMark
      tags: [backup]
      summary: Tell every node that a restore has begun or ended
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupMarkCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/token:
    post:
      operationId: backupToken
      tags: [backup]
      summary: Put back a token, unless one has its name
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupTokenCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/backup/webhook:
    post:
      operationId: backupWebhook
      tags: [backup]
      summary: Put back the webhook and its secret
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BackupWebhookCall" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/vouch:
    post:
      operationId: vouch
      tags: [admin]
      summary: Let a node stop waiting for nodes that are lost for good
      description: It is a `conflict` if some replica refused and none changed.
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Vouch" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Vouched" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/tokens:
    post:
      operationId: createToken
      tags: [admin]
      summary: Make a bearer token, which is shown only now
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewToken" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/TokenMade" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    get:
      operationId: listTokens
      tags: [admin]
      summary: List tokens
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Tokens" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/tokens/{name}:
    delete:
      operationId: revokeToken
      tags: [admin]
      summary: Revoke a token
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /v1/admin/webhook:
    put:
      operationId: putWebhook
      tags: [admin]
      summary: Send alerts to a URL
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PutWebhook" } } }
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    get:
      operationId: getWebhook
      tags: [admin]
      summary: Read the webhook and its secret
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
    delete:
      operationId: deleteWebhook
      tags: [admin]
      summary: Stop sending alerts
      parameters:
        - $ref: "#/components/parameters/ticket"
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /health/live:
    get:
      operationId: live
      tags: [health]
      summary: Whether the node is running
      security: []
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /health/ready:
    get:
      operationId: ready
      tags: [health]
      summary: Whether the node has caught up and sees a leader
      security: []
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /health/serving:
    get:
      operationId: serving
      tags: [health]
      summary: Whether a load balancer should send calls to the node
      security: []
      responses:
        "200":
          description: OK
          content: { application/json: { schema: { $ref: "#/components/schemas/Done" } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }
  /metrics:
    get:
      operationId: metrics
      tags: [health]
      summary: Metrics
      responses:
        "200":
          description: Prometheus text
          content: { text/plain: { schema: { type: string } } }
        4XX: { $ref: "#/components/responses/Refused" }
        5XX: { $ref: "#/components/responses/Undecided" }

components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }

  parameters:
    workspace:
      name: workspace
      in: path
      required: true
      description: "`-` stands for the name in the query parameter `workspace`."
      schema: { $ref: "#/components/schemas/Text" }
    subject:
      name: subject
      in: path
      required: true
      description: "`-` stands for the name in the query parameter `subject`."
      schema: { $ref: "#/components/schemas/Text" }
    member:
      name: member
      in: path
      required: true
      description: "`-` stands for the name in the query parameter `member`."
      schema: { $ref: "#/components/schemas/Text" }
    name:
      name: name
      in: path
      required: true
      schema: { $ref: "#/components/schemas/Name" }
    ticket:
      name: Tallyhall-Ticket
      in: header
      description: >-
        `none` asks for a ticket, which comes in a `busy` answer, or with `Prefer: ticket-ok` in a
        200 whose `status` is `ticket`. Sent with that ticket, the change gets `busy` if a later one
        has come first, however long it was on its way. Without this header, `vouch`, `remove` and
        changes of tokens get their ticket in a 428.
      schema: { type: string, pattern: "^(none|[1-9][0-9]{0,18})$" }
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: >-
        The key, bare or quoted; if the body has one too, they must be equal. On a PUT or DELETE it
        marks resends of one change, so that a late copy cannot undo a later change; other content
        for that limit is a `mismatch`.
      schema: { type: string }
    key:
      name: key
      in: query
      required: true
      schema: { $ref: "#/components/schemas/Text" }
    workspace_filter:
      name: workspace
      in: query
      description: Only this workspace's ranges.
      schema: { $ref: "#/components/schemas/Text" }
    at:
      name: at
      in: query
      description: An instant in the period wanted.
      schema: { $ref: "#/components/schemas/Instant" }
    ended_from:
      name: ended_from
      in: query
      description: With ended_before, in place of at. Selects every period that ends at this instant or later.
      schema: { type: string, format: date-time }
    ended_before:
      name: ended_before
      in: query
      description: The end of that window, which is not part of it.
      schema: { type: string, format: date-time }
    only_name:
      name: name
      in: query
      description: With a window, only the limits of this name.
      schema: { type: string }
    only_periods:
      name: period
      in: query
      description: With a window, only the limits with one of these periods, as in `month,year`.
      schema: { type: string }
    include_deleted:
      name: include_deleted
      in: query
      description: Also the deleted limits that have usage, overage or open holds in the period. With a window, the default is true.
      schema: { type: boolean }
    deleted_workspaces:
      name: include_deleted
      in: query
      description: Also find workspaces that are deleted.
      schema: { type: boolean }
    purge:
      name: purge
      in: query
      description: Also forget the workspace and its usage, once its last key has expired.
      schema: { type: boolean }
    if_version:
      name: if_version
      in: query
      description: Only if it has this version.
      schema: { $ref: "#/components/schemas/Amount" }
    cursor:
      name: cursor
      in: query
      description: The `next_cursor` of the page before.
      schema: { type: string }
    page_size:
      name: page_size
      in: query
      schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }

  responses:
    Denied:
      description: It does not fit. Trying again takes a new key.
      headers:
        Retry-After:
          description: The seconds until the amounts would fit every limit, through a reset or the expiry of holds. Absent if no wait helps.
          schema: { type: integer }
      content: { application/json: { schema: { $ref: "#/components/schemas/Denied" } } }
    Closed:
      description: The key is voided, its hold has expired, or it is too old. Nothing was charged.
      content: { application/json: { schema: { $ref: "#/components/schemas/Closed" } } }
    Refused:
      description: Nothing changed. After `no_limit` or `not_found` the limit or hold may yet appear, and an earlier attempt in doubt may still take effect.
      content: { application/json: { schema: { $ref: "#/components/schemas/Refused" } } }
    Undecided:
      description: No decision yet (503), or none known (504). Resend with the same key.
      headers:
        Retry-After: { schema: { type: integer } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Undecided" } } }

  schemas:
    Text:
      type: string
      minLength: 1
      maxLength: 255
      description: 1 to 255 bytes of UTF-8 without control characters, compared byte for byte. `maxLength` counts characters, so it allows more.
    Echo: { type: string, description: "As in the request, so that a caller can tell that the answer is its own. Of the decisions, only that of a check has no key." }
    Subject:
      type: string
      minLength: 1
      maxLength: 255
      description: A user, team or the like within the workspace. Needed if a meter has a limit for each subject.
    Member:
      type: string
      minLength: 1
      maxLength: 255
      description: An API key, user or the like within the subject. Needed if a meter has a limit for each member.
    Per: { enum: [workspace, subject, member], description: Who has a counter of their own. Absent means the workspace. }
    Owner:
      type: string
      maxLength: 64
      description: Up to 64 bytes. While the hold is open, a reserve with another owner gets `conflict`.
    Name: { type: string, pattern: "^[a-z0-9][a-z0-9_.-]{0,63}$" }
    Amount: { type: integer, format: int64, minimum: 0, maximum: 9007199254740991 }
    Amounts:
      type: object
      description: Whole numbers by meter.
      maxProperties: 64
      propertyNames: { $ref: "#/components/schemas/Name" }
      additionalProperties: { $ref: "#/components/schemas/Amount" }
    SomeAmounts:
      type: object
      description: Whole numbers for at least one meter.
      minProperties: 1
      maxProperties: 64
      propertyNames: { $ref: "#/components/schemas/Name" }
      additionalProperties: { $ref: "#/components/schemas/Amount" }
    Labels:
      type: object
      description: Values of up to 64 bytes, by name. A workspace that does not itemise ignores them.
      maxProperties: 4
      propertyNames: { $ref: "#/components/schemas/Name" }
      additionalProperties: { type: string, maxLength: 64 }
    Instant: { type: string, format: date-time }
    End: { type: [string, "null"], format: date-time, description: Null for a lifetime limit. }
    Cursor: { type: [string, "null"], description: Null on the last page. }
    Ttl: { type: integer, minimum: 1, maximum: 86400000 }
    Period: { enum: [second, minute, hour, day, week, month, year, lifetime, concurrent] }
    HoldState: { enum: [open, committed, released, expired] }
    Scopes: { type: array, minItems: 1, items: { enum: [decide, read, billing, admin] } }
    UsageList:
      type: array
      description: In a decision's answer, only with `include_usage`.
      items: { $ref: "#/components/schemas/Usage" }
    UsageError:
      description: Why `include_usage` could not be served. The decision stands.
      oneOf:
        - $ref: "#/components/schemas/Undecided"
        - $ref: "#/components/schemas/Refused"

    # Requests. A key is needed, in the body or the header, wherever one is listed.
    Charge:
      type: object
      additionalProperties: false
      required: [workspace, amounts]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        subject: { $ref: "#/components/schemas/Subject" }
        member: { $ref: "#/components/schemas/Member" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/SomeAmounts" }
        finish_only: { type: boolean, description: "Never charge: give the decision, or void the key." }
        labels: { $ref: "#/components/schemas/Labels" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Reserve:
      type: object
      description: The hold lasts 60,000 ms unless `ttl_ms` is given.
      additionalProperties: false
      required: [workspace, amounts]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        subject: { $ref: "#/components/schemas/Subject" }
        member: { $ref: "#/components/schemas/Member" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/SomeAmounts" }
        ttl_ms: { $ref: "#/components/schemas/Ttl" }
        owner: { $ref: "#/components/schemas/Owner" }
        finish_only: { type: boolean, description: "Never charge: give the decision, or void the key." }
        labels: { $ref: "#/components/schemas/Labels" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Commit:
      type: object
      description: Give every reserved meter, or no `amounts` for the whole hold.
      additionalProperties: false
      required: [workspace]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/SomeAmounts" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Refund:
      type: object
      description: The key is the billed one. Give no `amounts` for all its work so far.
      additionalProperties: false
      required: [workspace]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/SomeAmounts" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Record:
      type: object
      description: Each limit takes what fits it, and counts the rest as its `overage`.
      additionalProperties: false
      required: [workspace, amounts]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        subject: { $ref: "#/components/schemas/Subject" }
        member: { $ref: "#/components/schemas/Member" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/SomeAmounts" }
        labels: { $ref: "#/components/schemas/Labels" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Report:
      type: object
      additionalProperties: false
      required: [workspace, amounts]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/SomeAmounts", description: The total so far on every reserved meter. The highest of each is kept. }
        ttl_ms: { $ref: "#/components/schemas/Ttl", default: 60000, description: Extends an open hold. }
        final: { type: boolean, description: Commits an open hold. }
        hold: { $ref: "#/components/schemas/SomeAmounts", description: "Grows an open hold to these sizes, all or none. Not with `final`." }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Extend:
      type: object
      additionalProperties: false
      required: [workspace, ttl_ms]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        key: { $ref: "#/components/schemas/Text" }
        ttl_ms: { $ref: "#/components/schemas/Ttl" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    KeyOnly:
      type: object
      additionalProperties: false
      required: [workspace]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        key: { $ref: "#/components/schemas/Text" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Check:
      type: object
      additionalProperties: false
      required: [workspace, amounts]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        subject: { $ref: "#/components/schemas/Subject" }
        member: { $ref: "#/components/schemas/Member" }
        amounts: { $ref: "#/components/schemas/SomeAmounts" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    BatchItem:
      type: object
      description: An `op`, and the fields of that call.
      additionalProperties: false
      required: [op, workspace]
      properties:
        op: { enum: [charge, reserve, commit, report, record, release, extend, refund, check, lookup] }
        workspace: { $ref: "#/components/schemas/Text" }
        subject: { $ref: "#/components/schemas/Subject" }
        member: { $ref: "#/components/schemas/Member" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/SomeAmounts" }
        ttl_ms: { $ref: "#/components/schemas/Ttl" }
        final: { type: boolean }
        hold: { $ref: "#/components/schemas/SomeAmounts" }
        owner: { $ref: "#/components/schemas/Owner" }
        finish_only: { type: boolean }
        labels: { $ref: "#/components/schemas/Labels" }
        include_usage: { type: boolean }
        first_sent_at: { $ref: "#/components/schemas/Instant" }
    Batch:
      type: object
      additionalProperties: false
      required: [requests]
      properties:
        requests: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/BatchItem" } }
    PutLimit:
      type: object
      description: >-
        The meter defaults to the name, and the zone to the anchor's offset or else UTC. Without
        `replace`, only `limit`, `rollover` and the alerts can change. An option that is left out
        keeps its value.
      additionalProperties: false
      required: [limit, period]
      properties:
        limit: { $ref: "#/components/schemas/Amount" }
        period: { $ref: "#/components/schemas/Period" }
        meter: { $ref: "#/components/schemas/Name" }
        time_zone: { type: string }
        anchor: { anyOf: [{ $ref: "#/components/schemas/Instant" }, { const: none }] }
        per: { $ref: "#/components/schemas/Per" }
        every: { type: integer, minimum: 1, maximum: 1000, description: How many units one period has. }
        sliding: { type: boolean, description: "Counts the last period's work, for up to a week." }
        soft: { type: boolean, description: "Denies nothing, and counts work beyond the limit as `overage`." }
        alert_at: { $ref: "#/components/schemas/AlertAt" }
        alert_below: { $ref: "#/components/schemas/AlertBelow" }
        rollover: { $ref: "#/components/schemas/Amount", description: "A period's unspent size becomes credit, up to this balance." }
        if_version: { $ref: "#/components/schemas/Amount" }
        replace: { type: boolean, description: "Lets the other fields change too, in one step." }
    PlanLimit:
      type: object
      additionalProperties: false
      required: [limit, period]
      properties:
        limit: { $ref: "#/components/schemas/Amount" }
        period: { $ref: "#/components/schemas/Period" }
        meter: { $ref: "#/components/schemas/Name" }
        time_zone: { type: string }
        anchor: { anyOf: [{ $ref: "#/components/schemas/Instant" }, { const: none }] }
        per: { $ref: "#/components/schemas/Per" }
        every: { type: integer, minimum: 1, maximum: 1000, description: How many units one period has. }
        sliding: { type: boolean, description: "Counts the last period's work, for up to a week." }
        soft: { type: boolean, description: "Denies nothing, and counts work beyond the limit as `overage`." }
        alert_at: { $ref: "#/components/schemas/AlertAt" }
        alert_below: { $ref: "#/components/schemas/AlertBelow" }
        rollover: { $ref: "#/components/schemas/Amount", description: "A period's unspent size becomes credit, up to this balance." }
    PutPlan:
      description: An option that is left out keeps its value.
      type: object
      additionalProperties: false
      required: [limits]
      properties:
        limits: { type: object, maxProperties: 64, additionalProperties: { $ref: "#/components/schemas/PlanLimit" } }
        default: { type: boolean, description: Makes it the plan that new workspaces get. }
        itemise: { type: boolean }
        if_version: { $ref: "#/components/schemas/Amount" }
    Plan:
      type: object
      additionalProperties: false
      required: [name, default, itemise, applying, version]
      properties:
        status: { enum: [ok] }
        name: { $ref: "#/components/schemas/Name" }
        limits: { type: object, maxProperties: 64, additionalProperties: { $ref: "#/components/schemas/PlanLimit" } }
        default: { type: boolean }
        itemise: { type: boolean }
        applying: { type: boolean }
        skipped: { type: integer, description: How many workspaces could not take it in the last apply. }
        version: { $ref: "#/components/schemas/Amount" }
    Plans:
      type: object
      additionalProperties: false
      required: [status, plans]
      properties:
        status: { enum: [ok] }
        plans: { type: array, items: { $ref: "#/components/schemas/Plan" } }
    PutWorkspace:
      type: object
      additionalProperties: false
      properties:
        plan: { $ref: "#/components/schemas/Name" }
        anchor: { $ref: "#/components/schemas/Instant" }
        time_zone: { type: string }
        itemise: { type: boolean }
        suspended: { type: boolean }
        from: { $ref: "#/components/schemas/Instant" }
        if_version: { $ref: "#/components/schemas/Amount" }
        if_limits: { type: object, maxProperties: 64, additionalProperties: { $ref: "#/components/schemas/Amount" } }
    PendingChange:
      type: object
      additionalProperties: false
      required: [from]
      properties:
        from: { $ref: "#/components/schemas/Instant" }
        plan: { $ref: "#/components/schemas/Name" }
        plan_version: { $ref: "#/components/schemas/Amount" }
        anchor: { $ref: "#/components/schemas/Instant" }
        time_zone: { type: string }
        itemise: { type: boolean }
        suspended: { type: boolean }
        refused: { type: string, description: Why it could not be made at its instant. }
    Workspace:
      type: object
      additionalProperties: false
      required: [status, plan, itemise, suspended, version]
      properties:
        status: { enum: [ok] }
        plan: { type: [string, "null"] }
        plan_version: { $ref: "#/components/schemas/Amount" }
        anchor: { $ref: "#/components/schemas/Instant" }
        time_zone: { type: string }
        itemise: { type: boolean }
        suspended: { type: boolean }
        deleted: { type: boolean }
        purging: { type: boolean }
        pending: { $ref: "#/components/schemas/PendingChange" }
        version: { $ref: "#/components/schemas/Amount" }
    ReadManyUsages:
      type: object
      additionalProperties: false
      required: [workspaces]
      properties:
        workspaces: { type: array, minItems: 1, maxItems: 1000, items: { $ref: "#/components/schemas/Text" } }
    ManyUsages:
      type: object
      additionalProperties: false
      required: [status, answers]
      properties:
        status: { enum: [ok] }
        answers:
          type: array
          description: In the order of the workspaces. It may end early; then ask again for the rest.
          items:
            oneOf:
              - $ref: "#/components/schemas/UsageAnswer"
              - $ref: "#/components/schemas/Refused"
              - $ref: "#/components/schemas/Undecided"
    PutOverride:
      type: object
      additionalProperties: false
      required: [limit]
      properties:
        limit: { $ref: "#/components/schemas/Amount" }
    OneOverride:
      type: object
      description: It has either `limit`, or `delete` as true.
      additionalProperties: false
      required: [subject, name]
      properties:
        subject: { $ref: "#/components/schemas/Text" }
        member: { $ref: "#/components/schemas/Text" }
        name: { $ref: "#/components/schemas/Name" }
        limit: { $ref: "#/components/schemas/Amount" }
        delete: { type: boolean }
    SetOverrides:
      type: object
      additionalProperties: false
      required: [overrides]
      properties:
        overrides:
          type: array
          description: They may belong to up to 250 subjects.
          minItems: 1
          maxItems: 1000
          items: { $ref: "#/components/schemas/OneOverride" }
    OverrideAnswers:
      type: object
      additionalProperties: false
      required: [status, answers]
      properties:
        status: { enum: [ok] }
        answers:
          type: array
          description: One for each override, in their order.
          items:
            oneOf:
              - $ref: "#/components/schemas/LimitAnswer"
              - $ref: "#/components/schemas/Refused"
    Grant:
      type: object
      additionalProperties: false
      required: [amount]
      properties:
        key: { $ref: "#/components/schemas/Text" }
        amount: { $ref: "#/components/schemas/Amount" }
        expires_at: { type: string, description: "An instant, or `never`. Until then, what is unspent moves on into later periods." }
    Balance:
      type: object
      additionalProperties: false
      required: [key, amount, expires_at, left]
      properties:
        key: { type: string }
        amount: { $ref: "#/components/schemas/Amount" }
        expires_at: { type: string }
        left: { $ref: "#/components/schemas/Amount" }
    Balances:
      type: object
      additionalProperties: false
      required: [status, grants]
      properties:
        status: { enum: [ok] }
        grants: { type: array, items: { $ref: "#/components/schemas/Balance" } }
        expired: { type: array, items: { $ref: "#/components/schemas/Balance" }, description: "Credit that expired with something left, the latest first. It is missing if there is none." }
    TakenBack:
      type: object
      additionalProperties: false
      required: [status, amount]
      properties:
        status: { enum: [taken_back] }
        amount: { $ref: "#/components/schemas/Amount" }
        replayed: { type: boolean }
    Split:
      type: object
      additionalProperties: false
      required: [workspace, ways]
      properties:
        workspace: { $ref: "#/components/schemas/Text" }
        ways: { type: integer, minimum: 1, maximum: 1024, description: "Above 1, the ranges are kept. 1 lets them merge again once they are cold." }
        pin: { type: boolean }
        servers: { type: integer, minimum: 1, maximum: 1024, description: "At most `ways`. At least this many servers will lead the ranges from now on, and more only as the load needs." }
        stall_ms: { type: integer, description: Only on a node started with --testing. }
    Move:
      type: object
      additionalProperties: false
      required: [range, from, to]
      properties:
        range: { $ref: "#/components/schemas/Amount" }
        from: { type: string }
        to: { type: string }
        leader_only: { type: boolean, description: Move only the leadership. }
        stall_ms: { type: integer, description: Only on a node started with --testing. }
    Drain:
      type: object
      additionalProperties: false
      required: [node]
      properties:
        node: { type: string }
        undo: { type: boolean }
    Init:
      type: object
      additionalProperties: false
      properties:
        single: { type: boolean, description: "Found a cluster of this one node, which can never admit another." }
        existing: { type: boolean, description: "Found nothing: this node has the newest folder of a cluster of one or two nodes from before 0.6.0." }
        for_restore: { type: boolean, description: "Sent by `tallyhall restore`. The cluster answers callers `busy` until the restore has finished." }
    Remove:
      type: object
      additionalProperties: false
      required: [node]
      properties:
        node: { type: string }
    Vouch:
      type: object
      description: Give either `node`, or `all` as true.
      additionalProperties: false
      required: [accept_loss]
      properties:
        accept_loss:
          type: boolean
          description: >-
            Must be true. A vouch can lose acknowledged charges, if a disk is an old copy or a
            silent node still runs.
        node: { type: string }
        all: { type: boolean }
        range:
          $ref: "#/components/schemas/Amount"
          description: With `node`. Only this range; 0 is the directory.
        alone:
          type: boolean
          description: >-
            With `node`, one of the range's two voters, which goes on without the other. Without
            `range`, it is refused unless all such ranges of the node lack the same voter.
    AlertAt:
      type: array
      description: The percentages of the limit at which the webhook is told. On a limit for each subject or member, a PUT that gives it must give `per` too.
      maxItems: 16
      items: { type: integer, minimum: 1, maximum: 1000 }
    AlertBelow:
      $ref: "#/components/schemas/Amount"
      description: The webhook is told when less than this is unspent, once after each top-up. 0 turns it off.
    Alert:
      type: object
      description: What is posted to the webhook, with the headers of Standard Webhooks.
      additionalProperties: false
      required: [type, timestamp, data]
      properties:
        type: { type: string, enum: [threshold, first_denial, final, low_balance] }
        timestamp: { $ref: "#/components/schemas/Instant" }
        data:
          type: object
          additionalProperties: false
          required: [workspace, usage]
          properties:
            workspace: { type: string }
            percent: { type: integer, description: Only for a threshold. }
            subject: { type: string, description: Only on a limit for each subject or member. }
            member: { type: string, description: Only on a limit for each member. }
            balance: { $ref: "#/components/schemas/Amount", description: "Only for a low balance. What is unspent, whatever is held." }
            usage: { $ref: "#/components/schemas/Usage" }
    PutWebhook:
      type: object
      additionalProperties: false
      required: [url]
      properties:
        url: { type: string, maxLength: 900 }
        new_secret: { type: boolean, description: Replaces the secret even if the URL stays the same. }
    BackupWebhookCall:
      type: object
      additionalProperties: false
      required: [url, secret]
      properties:
        url: { type: string }
        secret: { type: string }
    Webhook:
      type: object
      additionalProperties: false
      required: [status, url, secret]
      properties:
        status: { type: string, enum: [ok] }
        url: { type: string }
        secret: { type: string, description: Signs each alert. It is random and stays until the URL changes or a new one is asked for. }
    NewToken:
      type: object
      additionalProperties: false
      required: [name, scopes]
      properties:
        token: { type: string, pattern: "^th_[A-Za-z0-9_-]{43}$", description: 32 random bytes of your own in base64url. It makes the call safe to resend. }
        name: { $ref: "#/components/schemas/Name" }
        scopes: { $ref: "#/components/schemas/Scopes" }
        workspace: { $ref: "#/components/schemas/Text" }

    # Answers
    Allowed:
      type: object
      additionalProperties: false
      required: [status, workspace, decided_at]
      properties:
        status: { enum: [allowed] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        decided_at: { $ref: "#/components/schemas/Instant" }
        hold: { $ref: "#/components/schemas/HoldState" }
        expires_at: { $ref: "#/components/schemas/Instant" }
        replayed: { type: boolean }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Denied:
      type: object
      additionalProperties: false
      required: [status, workspace, decided_at, resets_at]
      properties:
        status: { enum: [denied] }
        suspended: { type: boolean, description: "In place of `limit`, if the workspace is suspended." }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        decided_at: { $ref: "#/components/schemas/Instant" }
        limit: { $ref: "#/components/schemas/Name" }
        subject: { type: string, description: Present if the limit is one for each subject. }
        member: { type: string, description: Present if the limit is one for each member. }
        resets_at: { $ref: "#/components/schemas/End" }
        retry_after_ms: { type: integer, description: "`Retry-After` in milliseconds, also in a batch. Absent if no wait helps." }
        replayed: { type: boolean }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Committed:
      type: object
      additionalProperties: false
      required: [status, workspace, key, amounts, billed]
      properties:
        status: { enum: [committed] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        amounts: { $ref: "#/components/schemas/Amounts" }
        shortfall: { $ref: "#/components/schemas/Amounts" }
        billed: { $ref: "#/components/schemas/Amounts", description: "All the key's work so far: `amounts` plus `shortfall`." }
        decided_at: { $ref: "#/components/schemas/Instant", description: "Of a record, or of the last work that was billed after the hold had ended." }
        replayed: { type: boolean }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Returned:
      type: object
      additionalProperties: { $ref: "#/components/schemas/Amount" }
      description: By the name of each of the workspace's own limits, the refunded work whose period still ran, and which so gave room back.
    Refunded:
      type: object
      additionalProperties: false
      required: [status, workspace, key, amounts, decided_at]
      properties:
        status: { enum: [refunded] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        amounts: { $ref: "#/components/schemas/Amounts" }
        decided_at: { $ref: "#/components/schemas/Instant", description: "The refund's own time, whose periods count it." }
        returned: { $ref: "#/components/schemas/Returned" }
        replayed: { type: boolean }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Reported:
      type: object
      additionalProperties: false
      required: [status, workspace, key, amounts, hold, expires_at]
      properties:
        status: { enum: [reported] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        amounts: { $ref: "#/components/schemas/Amounts", description: The highest totals so far. All are billed unless the hold is open. }
        hold: { $ref: "#/components/schemas/HoldState" }
        expires_at: { $ref: "#/components/schemas/Instant" }
        grown: { type: boolean, description: Whether the hold has the size that `hold` asked for. False means that it did not fit or may not grow; a later report may ask again. }
        decided_at: { $ref: "#/components/schemas/Instant", description: Of the last work that was billed after the hold had ended. }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Released:
      type: object
      additionalProperties: false
      required: [status, workspace, key]
      properties:
        status: { enum: [released] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        replayed: { type: boolean }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Extended:
      type: object
      additionalProperties: false
      required: [status, workspace, key, expires_at]
      properties:
        status: { enum: [extended] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        expires_at: { $ref: "#/components/schemas/Instant" }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Closed:
      type: object
      additionalProperties: false
      required: [status, workspace, key]
      properties:
        status: { enum: [voided, expired, too_old] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        message: { type: string }
        replayed: { type: boolean }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Found:
      type: object
      additionalProperties: false
      required: [status, workspace, key, decision, amounts, decided_at, billed]
      properties:
        status: { enum: [found] }
        suspended: { type: boolean, description: Present if a suspension denied it. }
        workspace: { $ref: "#/components/schemas/Echo" }
        subject: { $ref: "#/components/schemas/Subject" }
        member: { $ref: "#/components/schemas/Member" }
        key: { $ref: "#/components/schemas/Echo" }
        decision: { enum: [allowed, denied, voided] }
        amounts: { $ref: "#/components/schemas/Amounts" }
        decided_at: { $ref: "#/components/schemas/Instant" }
        hold: { $ref: "#/components/schemas/HoldState" }
        expires_at: { $ref: "#/components/schemas/Instant" }
        reported: { $ref: "#/components/schemas/Amounts", description: "The highest totals of an open hold's reports. They are billed when it is committed or expires." }
        committed: { $ref: "#/components/schemas/Amounts" }
        shortfall: { $ref: "#/components/schemas/Amounts" }
        billed: { $ref: "#/components/schemas/Amounts", description: "All the key's work that is billed so far, shortfall included." }
        refunded: { $ref: "#/components/schemas/Amounts", description: Present once the key has had its refund. }
        returned: { $ref: "#/components/schemas/Returned" }
        refunded_at: { $ref: "#/components/schemas/Instant" }
        limit: { $ref: "#/components/schemas/Name" }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Refused:
      type: object
      additionalProperties: false
      required: [status, message]
      properties:
        status: { enum: [invalid, unauthorized, forbidden, no_limit, not_found, conflict, mismatch, too_old] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        ticket: { type: string, description: "In a 428, for the header `Tallyhall-Ticket` of the next attempt" }
        message: { type: string }
        hold: { $ref: "#/components/schemas/HoldState" }
        meter: { $ref: "#/components/schemas/Name", description: The meter that has no limit. }
        usage: { $ref: "#/components/schemas/UsageList" }
        usage_error: { $ref: "#/components/schemas/UsageError" }
    Undecided:
      type: object
      additionalProperties: false
      required: [status, message, retry_after_ms]
      properties:
        status: { enum: [moving, busy, unknown] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        message: { type: string }
        retry_after_ms: { type: integer }
        ticket: { type: string, description: For the header `Tallyhall-Ticket` of the next attempt }
    BatchLine:
      description: One line of a streamed batch. Its other fields are those of an item of `answers`.
      type: object
      required: [index, status]
      properties:
        index: { type: integer, minimum: 0, maximum: 999, description: The call's place in `requests` }
        status: { type: string }
        resent: { type: boolean, description: In place of the header `Tallyhall-Resent` }
    BatchAnswers:
      type: object
      additionalProperties: false
      required: [status, answers]
      properties:
        status: { enum: [ok] }
        answers:
          type: array
          items:
            anyOf:
              - $ref: "#/components/schemas/Allowed"
              - $ref: "#/components/schemas/Denied"
              - $ref: "#/components/schemas/Committed"
              - $ref: "#/components/schemas/Reported"
              - $ref: "#/components/schemas/Refunded"
              - $ref: "#/components/schemas/Released"
              - $ref: "#/components/schemas/Extended"
              - $ref: "#/components/schemas/Closed"
              - $ref: "#/components/schemas/Found"
              - $ref: "#/components/schemas/Refused"
              - $ref: "#/components/schemas/Undecided"
    Limit:
      type: object
      additionalProperties: false
      required: [name, limit, period, meter, time_zone, version]
      properties:
        name: { $ref: "#/components/schemas/Name" }
        limit: { $ref: "#/components/schemas/Amount" }
        period: { $ref: "#/components/schemas/Period" }
        meter: { $ref: "#/components/schemas/Name" }
        time_zone: { type: string }
        anchor: { $ref: "#/components/schemas/Instant" }
        per: { $ref: "#/components/schemas/Per" }
        every: { type: integer, minimum: 1, maximum: 1000, description: How many units one period has. }
        sliding: { type: boolean, description: "Counts the last period's work, for up to a week." }
        soft: { type: boolean, description: "Denies nothing, and counts work beyond the limit as `overage`." }
        alert_at: { $ref: "#/components/schemas/AlertAt" }
        alert_below: { $ref: "#/components/schemas/AlertBelow" }
        rollover: { $ref: "#/components/schemas/Amount", description: "A period's unspent size becomes credit, up to this balance." }
        version: { $ref: "#/components/schemas/Amount" }
    LimitAnswer:
      type: object
      additionalProperties: false
      required: [status, name, limit, period, meter, time_zone, version]
      properties:
        status: { enum: [ok] }
        name: { $ref: "#/components/schemas/Name" }
        limit: { $ref: "#/components/schemas/Amount" }
        period: { $ref: "#/components/schemas/Period" }
        meter: { $ref: "#/components/schemas/Name" }
        time_zone: { type: string }
        anchor: { $ref: "#/components/schemas/Instant" }
        per: { $ref: "#/components/schemas/Per" }
        every: { type: integer, minimum: 1, maximum: 1000, description: How many units one period has. }
        sliding: { type: boolean, description: "Counts the last period's work, for up to a week." }
        soft: { type: boolean, description: "Denies nothing, and counts work beyond the limit as `overage`." }
        alert_at: { $ref: "#/components/schemas/AlertAt" }
        alert_below: { $ref: "#/components/schemas/AlertBelow" }
        rollover: { $ref: "#/components/schemas/Amount", description: "A period's unspent size becomes credit, up to this balance." }
        version: { $ref: "#/components/schemas/Amount" }
    Limits:
      type: object
      additionalProperties: false
      required: [status, limits]
      properties:
        status: { enum: [ok] }
        limits: { type: array, items: { $ref: "#/components/schemas/Limit" } }
    Granted:
      type: object
      additionalProperties: false
      required: [status, workspace, key, amount, period_start]
      properties:
        status: { enum: [granted] }
        workspace: { $ref: "#/components/schemas/Echo" }
        key: { $ref: "#/components/schemas/Echo" }
        amount: { $ref: "#/components/schemas/Amount" }
        period_start: { $ref: "#/components/schemas/Instant" }
        replayed: { type: boolean }
    PastGrant:
      type: object
      additionalProperties: false
      required: [name, key, amount, period_start]
      properties:
        name: { $ref: "#/components/schemas/Name" }
        key: { $ref: "#/components/schemas/Text" }
        amount: { $ref: "#/components/schemas/Amount" }
        period_start: { $ref: "#/components/schemas/Instant" }
    Grants:
      type: object
      additionalProperties: false
      required: [status, grants]
      properties:
        status: { enum: [ok] }
        grants: { type: array, items: { $ref: "#/components/schemas/PastGrant" } }
    Usage:
      type: object
      additionalProperties: false
      required: [name, meter, limit, held, remaining, overage, refunded, period_start, period_end, final]
      properties:
        name: { $ref: "#/components/schemas/Name" }
        meter: { $ref: "#/components/schemas/Name" }
        limit: { $ref: "#/components/schemas/Amount" }
        used: { $ref: "#/components/schemas/Amount" }
        in_window: { $ref: "#/components/schemas/Amount", description: "For a sliding limit, in place of `used`." }
        soft: { type: boolean, description: "The limit denies nothing, so `held` may exceed it." }
        held: { $ref: "#/components/schemas/Amount" }
        remaining:
          $ref: "#/components/schemas/Amount"
          description: The limit less `used`, `held` and `overage`, down to 0.
        overage:
          $ref: "#/components/schemas/Amount"
          description: Reported work that does not fit. Room that is freed in this period turns it into `used`.
        refunded:
          $ref: "#/components/schemas/Amount"
          description: By the refunds made in this period.
        from_size: { $ref: "#/components/schemas/Amount", description: "What the size paid, with any rollover. This and the next four are in a final row in which grants or credit had a part." }
        from_grants: { $ref: "#/components/schemas/Amount", description: "What grants without `expires_at` paid." }
        from_credit: { $ref: "#/components/schemas/Amount", description: "What credit paid, less what refunds gave back to it." }
        credit_expired: { $ref: "#/components/schemas/Amount", description: "Credit that expired unspent." }
        credit_left: { $ref: "#/components/schemas/Amount", description: "Credit that the period left to later ones." }
        next_limit: { $ref: "#/components/schemas/Amount" }
        period_start: { $ref: "#/components/schemas/Instant" }
        period_end: { $ref: "#/components/schemas/End" }
        final: { type: boolean }
        deleted: { type: boolean }
    UsageAnswer:
      type: object
      additionalProperties: false
      required: [status, usage]
      properties:
        status: { enum: [ok] }
        usage: { $ref: "#/components/schemas/UsageList" }
    SubjectUsage:
      type: object
      additionalProperties: false
      required: [subject, usage]
      properties:
        subject: { $ref: "#/components/schemas/Text" }
        usage: { $ref: "#/components/schemas/UsageList" }
    Subjects:
      type: object
      additionalProperties: false
      required: [status, subjects, next_cursor]
      properties:
        status: { enum: [ok] }
        subjects: { type: array, items: { $ref: "#/components/schemas/SubjectUsage" } }
        next_cursor: { $ref: "#/components/schemas/Cursor" }
    OwnSizes:
      type: object
      description: The overrides of one subject or member, by limit.
      additionalProperties: { $ref: "#/components/schemas/Amount" }
    MemberUsage:
      type: object
      additionalProperties: false
      required: [member, usage, overrides]
      properties:
        member:
          type: [string, "null"]
          description: Null if its last work or override is from before release 0.8.0, which kept no name.
        usage: { $ref: "#/components/schemas/UsageList" }
        overrides: { $ref: "#/components/schemas/OwnSizes" }
    Members:
      type: object
      additionalProperties: false
      required: [status, members, subject_overrides, next_cursor]
      properties:
        status: { enum: [ok] }
        members: { type: array, items: { $ref: "#/components/schemas/MemberUsage" } }
        subject_overrides: { $ref: "#/components/schemas/OwnSizes" }
        next_cursor: { $ref: "#/components/schemas/Cursor" }
    Workspaces:
      type: object
      additionalProperties: false
      required: [status, workspaces, next_cursor]
      properties:
        status: { enum: [ok] }
        workspaces: { type: array, items: { $ref: "#/components/schemas/Text" } }
        purged_periods:
          description: When periods of purged workspaces may have ended.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [ended_from, ended_through]
            properties:
              ended_from: { $ref: "#/components/schemas/Instant" }
              ended_through: { $ref: "#/components/schemas/Instant" }
        as_of: { $ref: "#/components/schemas/Instant" }
        next_cursor: { $ref: "#/components/schemas/Cursor" }
    Hold:
      type: object
      additionalProperties: false
      required: [key, amounts, decided_at, expires_at]
      properties:
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/Amounts" }
        decided_at: { $ref: "#/components/schemas/Instant" }
        expires_at: { $ref: "#/components/schemas/Instant" }
        limits:
          type: array
          description: The limits in whose current period it takes room.
          items: { $ref: "#/components/schemas/Name" }
    Holds:
      type: object
      additionalProperties: false
      required: [status, holds, next_cursor]
      properties:
        status: { enum: [ok] }
        holds: { type: array, items: { $ref: "#/components/schemas/Hold" } }
        next_cursor: { $ref: "#/components/schemas/Cursor" }
    FeedRow:
      type: object
      additionalProperties: false
      required: [id, type, workspace, key, amounts, decided_at]
      properties:
        id: { type: string }
        type: { enum: [billed, refunded] }
        workspace: { $ref: "#/components/schemas/Text" }
        key: { $ref: "#/components/schemas/Text" }
        amounts: { $ref: "#/components/schemas/Amounts" }
        decided_at: { $ref: "#/components/schemas/Instant" }
        subject: { $ref: "#/components/schemas/Text" }
        member: { $ref: "#/components/schemas/Text" }
        labels: { $ref: "#/components/schemas/Labels" }
    FeedPage:
      type: object
      additionalProperties: false
      required: [status, rows, next_cursor, complete_through, has_more]
      properties:
        status: { enum: [ok] }
        rows: { type: array, items: { $ref: "#/components/schemas/FeedRow" } }
        next_cursor: { type: string }
        complete_through: { $ref: "#/components/schemas/Instant", description: Every row that was made before this has been given. A hold's row is made when the hold ends. }
        as_of: { $ref: "#/components/schemas/Instant" }
        has_more: { type: boolean, description: "If false, wait a moment before asking again." }
    HistoryRow:
      type: object
      additionalProperties: false
      required: [start, labels, amounts]
      properties:
        start: { $ref: "#/components/schemas/Instant" }
        labels: { $ref: "#/components/schemas/Labels" }
        amounts: { type: object, additionalProperties: { $ref: "#/components/schemas/Amount" } }
    History:
      type: object
      additionalProperties: false
      required: [status, history]
      properties:
        status: { enum: [ok] }
        history: { type: array, items: { $ref: "#/components/schemas/HistoryRow" } }
    Allotment:
      type: object
      additionalProperties: false
      required: [range, name, free, used]
      properties:
        range: { $ref: "#/components/schemas/Amount" }
        name: { $ref: "#/components/schemas/Name" }
        free: { $ref: "#/components/schemas/Amount" }
        used: { $ref: "#/components/schemas/Amount" }
    Allotments:
      type: object
      additionalProperties: false
      required: [status, allotments, next_cursor]
      properties:
        status: { enum: [ok] }
        allotments: { type: array, items: { $ref: "#/components/schemas/Allotment" } }
        next_cursor: { $ref: "#/components/schemas/Cursor" }
    Range:
      type: object
      additionalProperties: false
      required: [id, leader, replicas, learners, first, last, generation, requests_per_s, bytes, pinned, kept, servers]
      properties:
        id: { $ref: "#/components/schemas/Amount" }
        leader: { type: [string, "null"] }
        replicas: { type: array, items: { type: string } }
        learners: { type: array, items: { type: string } }
        first: { type: string }
        last: { type: string }
        generation: { type: integer }
        requests_per_s: { type: number }
        bytes: { type: integer }
        pinned: { type: boolean }
        kept: { type: boolean, description: "An operator has split or pinned its workspace, so it is not merged." }
        servers: { type: integer, description: "How many servers an operator wants its workspace led by at least; 0 if none has said." }
    Ranges:
      type: object
      additionalProperties: false
      required: [status, ranges, stale, partial]
      properties:
        status: { enum: [ok] }
        stale: { type: boolean, description: The directory could not confirm the list. }
        partial: { type: boolean, description: Some ranges may be missing from it. }
        ranges: { type: array, items: { $ref: "#/components/schemas/Range" } }
    Node:
      type: object
      additionalProperties: false
      required: [name, state, http, binary, peer, zone, host, replicas, leaders, requests_per_s, applied_per_s]
      properties:
        name: { type: string }
        state: { enum: [up, down, draining, drained] }
        http: { type: string }
        binary: { type: string }
        peer: { type: string }
        zone: { type: string }
        host: { type: string }
        replicas: { type: integer }
        leaders: { type: integer }
        requests_per_s: { type: number }
        applied_per_s: { type: number }
    Nodes:
      type: object
      additionalProperties: false
      required: [status, nodes, directory_leader]
      properties:
        status: { enum: [ok] }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        directory_leader: { type: [string, "null"] }
    Wait:
      type: object
      additionalProperties: false
      required: [range, waits_for, nodes, vouch]
      properties:
        range: { $ref: "#/components/schemas/Amount" }
        waits_for: { type: string }
        nodes: { type: array, items: { type: string } }
        vouch:
          type: [object, "null"]
          description: The vouch for this range that ends the wait, if `nodes` cannot be brought back.
          additionalProperties: false
          required: [node, alone]
          properties:
            node: { type: string }
            alone: { type: boolean }
    Vouched:
      type: object
      additionalProperties: false
      required: [status, message, changed, refused]
      properties:
        status: { enum: [ok] }
        message: { type: string }
        changed: { type: array, items: { $ref: "#/components/schemas/ReplicaNote" } }
        refused: { type: array, items: { $ref: "#/components/schemas/ReplicaNote" } }
    ReplicaNote:
      type: object
      additionalProperties: false
      required: [node, range, detail]
      properties:
        node: { type: string }
        range: { $ref: "#/components/schemas/Amount" }
        detail: { type: string }
    Health:
      type: object
      additionalProperties: false
      required: [status, state, stale, partial, nodes, nodes_up, ranges, under_replicated, directory_under_replicated, moving, merging, unavailable_ranges, directory_leader, unavailable, recovering, slow, full, expired, risks]
      properties:
        status: { enum: [ok] }
        state: { enum: [healthy, degraded, restoring, partly_unavailable, unavailable] }
        stale: { type: boolean, description: "The directory has no leader, or still waits for some nodes' reports. In a cluster of up to 128 nodes, the nodes themselves were asked." }
        partial: { type: boolean, description: "Not every node could be asked, so more may be down than is counted." }
        unavailable_ranges: { type: integer, description: "All of them; `unavailable` lists at most 100." }
        nodes: { type: integer }
        nodes_up: { type: integer }
        ranges: { type: integer }
        under_replicated: { type: integer, description: "How many of the `ranges` are short of live replicas, or have most of them in one zone or on one host though the cluster has three." }
        directory_under_replicated: { type: boolean }
        moving: { type: integer, description: "Ranges that are being copied to a node, and the directory if it is." }
        merging: { type: integer, description: Cold ranges that are being merged into their neighbours. }
        directory_leader: { type: [string, "null"] }
        unavailable: { type: array, items: { $ref: "#/components/schemas/Wait" } }
        recovering:
          type: array
          description: Up to 100 ranges that decide, but have a replica waiting for a node that is down.
          items: { $ref: "#/components/schemas/Wait" }
        full:
          type: array
          description: Up to 100 nodes that have no room for new keys.
          items:
            type: object
            additionalProperties: false
            required: [node, lacks]
            properties:
              node: { type: string }
              lacks: { enum: [disk, index_memory] }
        slow:
          type: array
          description: Up to 100 nodes that are much slower than their peers, and so hand over their leadership.
          items:
            type: object
            additionalProperties: false
            required: [node, cause]
            properties:
              node: { type: string }
              cause: { enum: [network, cpu, disk] }
        expired:
          type: array
          description: Up to 100 nodes whose certificates have expired or are not yet valid, by their own clocks or, if they are not heard, their peers'.
          items: { type: string }
        risks:
          type: array
          description: Up to 100 sentences on why else a node or zone may not go, such as a broken link.
          items: { type: string }
    Token:
      type: object
      additionalProperties: false
      required: [name, scopes, workspace]
      properties:
        name: { $ref: "#/components/schemas/Name" }
        scopes: { $ref: "#/components/schemas/Scopes" }
        workspace: { type: [string, "null"] }
    Tokens:
      type: object
      additionalProperties: false
      required: [status, tokens]
      properties:
        status: { enum: [ok] }
        tokens: { type: array, items: { $ref: "#/components/schemas/Token" } }
    TokenMade:
      type: object
      additionalProperties: false
      required: [status, name, token]
      properties:
        status: { enum: [ok] }
        name: { $ref: "#/components/schemas/Name" }
        token: { type: string }
    Long: { type: integer, format: int64 }
    Base64: { type: string, contentEncoding: base64 }
    RawPosition:
      type: object
      additionalProperties: false
      required: [workspace, key_high, key_low]
      properties:
        workspace: { $ref: "#/components/schemas/Long" }
        key_high: { $ref: "#/components/schemas/Long" }
        key_low: { $ref: "#/components/schemas/Long" }
    RawBounds:
      type: object
      additionalProperties: false
      required: [first, last]
      properties:
        first: { $ref: "#/components/schemas/RawPosition" }
        last: { $ref: "#/components/schemas/RawPosition" }
    BackupInventoryCall:
      type: object
      additionalProperties: false
      properties: {}
    BackupBarrierCall:
      type: object
      additionalProperties: false
      required: [position]
      properties:
        position: { $ref: "#/components/schemas/RawPosition" }
    BackupOpenCall:
      type: object
      additionalProperties: false
      required: [export, range, bounds, index, since_ms, salvage]
      properties:
        export: { $ref: "#/components/schemas/Long" }
        range: { $ref: "#/components/schemas/Long" }
        bounds: { $ref: "#/components/schemas/RawBounds" }
        index: { $ref: "#/components/schemas/Long" }
        since_ms: { $ref: "#/components/schemas/Long" }
        salvage: { type: boolean }
    BackupReadCall:
      type: object
      additionalProperties: false
      required: [export, page]
      properties:
        export: { $ref: "#/components/schemas/Long" }
        page: { $ref: "#/components/schemas/Long" }
    BackupScanCall:
      type: object
      additionalProperties: false
      required: [export, page, from_ms, send_from_ms, through_ms]
      properties:
        export: { $ref: "#/components/schemas/Long" }
        page: { $ref: "#/components/schemas/Long" }
        from_ms: { $ref: "#/components/schemas/Long" }
        send_from_ms: { $ref: "#/components/schemas/Long" }
        through_ms: { $ref: "#/components/schemas/Long" }
    BackupCloseCall:
      type: object
      additionalProperties: false
      required: [export]
      properties:
        export: { $ref: "#/components/schemas/Long" }
    BackupCutCall:
      type: object
      additionalProperties: false
      required: [range, points]
      properties:
        range: { $ref: "#/components/schemas/Long" }
        points: { type: array, items: { $ref: "#/components/schemas/RawPosition" } }
    BackupMoveCall:
      type: object
      additionalProperties: false
      required: [range, from, to]
      properties:
        range: { $ref: "#/components/schemas/Long" }
        from: { type: string }
        to: { type: string }
    BackupLoadedCall:
      type: object
      required: [range, bounds]
      additionalProperties: false
      properties:
        range: { $ref: "#/components/schemas/Long" }
        bounds: { $ref: "#/components/schemas/RawBounds" }
    BackupLoaded:
      type: object
      required: [status, complete]
      additionalProperties: false
      properties:
        status: { enum: [ok] }
        complete: { type: boolean }
    BackupMarkCall:
      type: object
      required: [restore, step]
      additionalProperties: false
      properties:
        restore: { $ref: "#/components/schemas/Long" }
        step: { enum: [BEGUN, CANCELLED, FINISHED, LAID_OUT, LOADED] }
    BackupRestoreCall:
      type: object
      additionalProperties: false
      required: [command]
      properties:
        command: { $ref: "#/components/schemas/Base64" }
    BackupTokenCall:
      type: object
      additionalProperties: false
      required: [name, stored]
      properties:
        name: { $ref: "#/components/schemas/Name" }
        stored: { type: string }
    BackupReplica:
      type: object
      additionalProperties: false
      required: [range, bounds, leads, last_term, last_index, damaged, lost_keys, merged_at]
      properties:
        range: { $ref: "#/components/schemas/Long" }
        bounds: { $ref: "#/components/schemas/RawBounds" }
        leads: { type: boolean }
        damaged: { type: boolean }
        lost_keys: { type: boolean }
        merged_at: { $ref: "#/components/schemas/Long" }
        last_term: { $ref: "#/components/schemas/Long" }
        last_index: { $ref: "#/components/schemas/Long" }
    BackupInventory:
      type: object
      additionalProperties: false
      required: [status, cluster, time_ms, retention_ms, settings_version, settings, replicas, self]
      properties:
        status: { enum: [ok] }
        cluster: { $ref: "#/components/schemas/Long" }
        time_ms: { $ref: "#/components/schemas/Long" }
        retention_ms: { $ref: "#/components/schemas/Long" }
        settings_version: { $ref: "#/components/schemas/Long" }
        settings: { type: object, additionalProperties: { type: string } }
        replicas: { type: array, items: { $ref: "#/components/schemas/BackupReplica" } }
        self:
          type: object
          additionalProperties: false
          required: [name, http, zone_rules, rivals, founded_for_restore]
          properties:
            name: { type: string }
            http: { type: string }
            zone_rules: { type: string }
            founded_for_restore: { type: boolean }
            rivals:
              type: array
              description: The nodes whose folders have another history than this one's.
              items: { type: string }
    BackupLayout:
      type: object
      additionalProperties: false
      required: [status, zone, host, takes_replicas, starting, led]
      properties:
        status: { enum: [ok] }
        zone: { type: string }
        host: { type: string }
        takes_replicas: { type: boolean }
        starting: { type: boolean }
        led:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [range, bounds, voters]
            properties:
              range: { $ref: "#/components/schemas/Long" }
              bounds: { $ref: "#/components/schemas/RawBounds" }
              voters: { type: array, items: { type: string } }
    BackupBarrier:
      type: object
      additionalProperties: false
      required: [status, range, index]
      properties:
        status: { enum: [ok] }
        range: { $ref: "#/components/schemas/Long" }
        index: { $ref: "#/components/schemas/Long" }
    BackupOpened:
      type: object
      additionalProperties: false
      required: [status, bounds, time_ms, next_since_ms, scans, lost_keys, merged_at, restored_at_ms, without_holds]
      properties:
        status: { enum: [ok] }
        bounds: { $ref: "#/components/schemas/RawBounds" }
        time_ms: { $ref: "#/components/schemas/Long" }
        next_since_ms: { $ref: "#/components/schemas/Long" }
        scans: { type: boolean }
        lost_keys: { type: boolean }
        merged_at: { $ref: "#/components/schemas/Long" }
        restored_at_ms: { $ref: "#/components/schemas/Long" }
        without_holds: { type: boolean }
    BackupPage:
      type: object
      additionalProperties: false
      required: [status, image, records, tallies, last]
      properties:
        status: { enum: [ok] }
        image: { type: array, items: { $ref: "#/components/schemas/Base64" } }
        records: { type: array, items: { $ref: "#/components/schemas/Base64" } }
        tallies:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [window_ms, count, digest]
            properties:
              window_ms: { $ref: "#/components/schemas/Long" }
              count: { $ref: "#/components/schemas/Long" }
              digest: { $ref: "#/components/schemas/Long" }
        last: { type: boolean }
    RestoreStep:
      type: object
      additionalProperties: false
      required: [status, finished, time_ms]
      properties:
        status: { enum: [ok] }
        finished: { type: boolean }
        time_ms: { $ref: "#/components/schemas/Long" }
    Done:
      type: object
      additionalProperties: false
      required: [status]
      properties:
        status: { enum: [ok] }
        message: { type: string }
