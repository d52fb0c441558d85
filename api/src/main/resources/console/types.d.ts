// The parts of openapi.yaml that the console reads. Only the type check uses this file.

/** A user's value, as the JSON text that the API sent. */
type Payload = string;
type Labels = Record<string, string>;
type Role = "read" | "run" | "approve" | "admin" | "deploy" | "signal";
type Status = "running" | "waiting" | "in_doubt" | "completed" | "failed" | "cancelled";
type StepStatus = "completed" | "skipped" | "failed" | "in_doubt";
type Tone = "good" | "busy" | "warn" | "bad" | "plain";
type Child = Node | string | false | null | undefined | Child[];

interface WhoAmI {
  name: string;
  role: Role;
  namespace?: string;
  /** A person's. */
  grants?: { role: Role; namespace?: string }[];
}
interface Caller {
  name: string;
  roles: Role[];
  /** The same in words. */
  role: string;
  /** Set if its powers end at this namespace. */
  namespace?: string;
}
interface Place {
  namespace: string;
  section: string;
  id?: string;
  query: URLSearchParams;
}

/** What a page is given. `signal` aborts when the reader leaves it. */
interface Visit extends Place {
  caller: Caller;
  signal: AbortSignal;
}

interface Waiting {
  /** Of a lock, which has no step. */
  key?: string;
  for: "approval" | "signal" | "timer" | "hold" | "lock";
  step: string;
  message?: string;
  approvers?: string[];
  barred?: string[];
  tool?: string;
  since?: string;
  until?: string;
  deadline?: string;
}
interface Doubt {
  step: string;
  index?: number;
  attempt: number;
  sender_stopped: boolean;
  args?: Payload;
  reason: string;
  shared_from?: string;
  restored?: true;
  may_repeat?: true;
  halted?: true;
  shared_key?: string;
  needed_output?: string[];
  needed_by_sharers?: string[];
  tool?: string;
  idempotency_key?: string;
  sent_at?: string;
}
interface Member {
  step: string;
  index?: number;
  status: "completed" | "failed" | "in_doubt" | "unsettled";
  waits_for?: "hold" | "shared_key" | "worker" | "retry";
  reason?: string;
  error?: string;
  carried_on?: true;
}
interface LateResolution {
  step: string;
  write: number;
  resolved: Resolution;
}
interface UndeliveredNotice {
  tool?: string;
  status: "sending" | "in_doubt" | "failed";
  error?: string;
}
interface Summary {
  runbook_version?: number;
  labels?: Labels;
  dry_run?: true;
  id: string;
  runbook: string;
  status: Status;
  started_at: string;
  ended_at?: string;
  waiting?: Waiting;
  in_doubt?: Doubt;
}
interface Snag {
  tone: Tone;
  title: string;
  reason?: string;
}
interface ListedWorkflow extends Summary {
  committed_steps: number;
  doubt_count?: number;
  /** Added by the console. */
  snag?: Snag;
}
interface WorkflowPage {
  workflows: ListedWorkflow[];
  next?: string;
}
interface Workflow extends Summary {
  namespace: string;
  next_step?: NextStep;
  doubts?: Doubt[];
  carried_doubts?: Doubt[];
  members?: Member[];
  /** That of the next step's tool. Added by the console. */
  pool?: string;
  retrying?: { step: string; attempts: number; reason: string; checking_with?: string };
  mode: string;
  started_by: string;
  input: Payload;
  steps?: Step[];
  priority?: string;
  resumed_from?: string;
  resume_id?: string;
  /** Its resume, or null if it is known to have none. Added by the console. */
  successor?: Workflow | null;
  stopped_at_step?: string;
  trace_id?: string;
  resolved_later?: LateResolution[];
  undelivered_notices?: UndeliveredNotice[];
  cancelled?: { by: string; at: string; undo?: true };
  undoing?: { error?: string };
  lock?: string;
  skipped_for?: string;
  undone?: Step[];
  output?: Payload;
  error?: string;
  would_write?: Payload;
}
interface Resolution {
  index?: number;
  by: string;
  at: string;
  outcome: "applied" | "not_applied";
  forced: boolean;
  new_key?: true;
}

interface Step {
  index?: number;
  id: string;
  status: StepStatus;
  args?: Payload;
  output?: Payload;
  error?: string;
  shared_from?: string;
  settled_by?: string;
  carried_on?: true;
  resolved?: Resolution & { items?: Resolution[] };
}

interface NextStep {
  id: string;
  tool: string;
  blocked_by?: "no_worker" | "shared_key";
  items?: number;
  items_done?: number;
  idempotency_key?: string;
  shared_key?: string;
  sent_at?: string;
  needed_output?: string[];
  needed_by_sharers?: string[];
}

interface Timeline {
  wait_ms: number;
  serial_ms: number;
  parallel_ms?: number;
  not_early?: { reads: { step: string; tool: string; why: string }[]; unit: "ms" | "calls"; at_stake: number };
  steps: TimedStep[];
  stopped?: StoppedStep;
  discarded?: DiscardedCall[];
}
interface StoppedStep {
  id: string;
  turn_at_ms: number;
  idle_ms?: number;
}
interface TimedStep {
  id: string;
  status: StepStatus;
  attempts: number;
  items?: number;
  guessed: boolean;
  shared: boolean;
  prepared: boolean;
  guessed_calls: number;
  turn_at_ms: number;
  sent_at_ms: number;
  replied_at_ms: number;
  confirmed_at_ms: number;
  idle_ms: number;
  tool_ms: number;
  failed_ms: number;
  commit_ms?: number;
  serial_start_at_ms: number;
  serial_end_at_ms: number;
}
interface DiscardedCall {
  index: number;
  step?: string;
  sent_at_ms: number;
  replied_at_ms?: number;
  prepared: boolean;
  refuted_by?: string;
  kind?: "scout" | "hint";
}

interface Level {
  level: "cluster" | "namespace" | "runbook" | "tool";
  name?: string;
}
interface Control extends Level {
  by_cluster?: boolean;
  by: string;
  at: string;
  reason?: string;
  enabled?: boolean;
  budget?: number;
  unlimited?: boolean;
}
interface Controls {
  holds: Control[];
  guessing: Control[];
}
interface RunbookText extends Definition {
  text: string;
  oldest_version: number;
}
interface ExplainedStep {
  id: string;
  kind: string;
  tool?: string;
  reads: string[];
  median_ms?: number;
  accuracy?: number;
}
interface CriticalPath {
  time: number;
}
interface Explanation {
  steps: ExplainedStep[];
  unit: "ms" | "calls";
  serial: CriticalPath;
  parallel: CriticalPath;
  speculative: CriticalPath;
  advice: { text: string; saves_ms?: number; saves_calls?: number }[];
  safety: string[];
  brakes: string[];
  sharing: { advice: string[] };
}
interface Definition {
  changed_at: string;
  changed_by: string;
  document?: Payload;
  name: string;
  version: number;
  owner?: string;
  effect?: string;
  tools?: string[];
}
interface Route extends Definition {
  runbook: string;
}
interface Figures {
  name: string;
  calls: number;
  guessed_calls: number;
  saved_ms: number;
  saved_by_guessing_ms?: number;
  wasted_calls?: number;
  waste?: number;
  accuracy?: number;
}
interface RunbookFigures extends Figures {
  steps: { id: string; results: number }[];
  completed: number;
  failed: number;
  serial_ms: number;
}
interface ToolFigures extends Figures {
  speculative_calls?: number;
  tool_ms: number;
  open_calls?: number;
  queued_calls?: number;
  too_many_requests?: number;
  max_concurrency?: number;
  max_rate?: number;
  found_concurrency?: number;
  not_early?: string;
  throttled?: string[];
}
interface Statistics {
  coordinators: string[];
  silent?: string[];
  runbooks: RunbookFigures[];
  tools: ToolFigures[];
}

interface Coordinator {
  id: string;
  region: string;
  zone: string;
  witness: boolean;
  address: string;
  api?: string;
  state: "ready" | "not_ready" | "unreachable";
  leaving: boolean;
  waiting_for?: string;
  refusing?: string;
  sick?: string;
  replicas?: number;
  leads?: number;
  uptime_ms?: number;
  heap_used_bytes?: number;
  heap_max_bytes?: number;
  disk_free_bytes?: number;
  disk_total_bytes?: number;
  data_bytes?: number;
}
interface Group {
  group: number;
  leader?: string;
  term: number;
  replicas: string[];
  moving: boolean;
  lag: number;
  live_workflows: number;
  waiting_for?: string;
}
interface WorkerNode {
  id: string;
  region?: string;
  open_calls: number;
  draining: boolean;
}
interface Pool {
  namespace?: string;
  name: string;
  workers: { id: string; draining: boolean }[];
}
interface Backups {
  every?: string;
  to?: string;
  keep?: number;
  last?: { at: string; bytes: number; uploaded_bytes: number };
  warning?: string;
}
interface Cluster {
  backups?: Backups;
  survives_loss_of: string[];
  placement_warnings: string[];
  coordinators: Coordinator[];
  metadata?: Group;
  shards: Group[];
  growth?: {
    stage: "founding" | "copying" | "sealing" | "done" | "abandoned";
    from: number;
    to: number;
    copied_workflows?: number;
    waiting_for?: string;
  };
  growth_due?: string;
  workers: WorkerNode[];
  pools: Pool[];
}
