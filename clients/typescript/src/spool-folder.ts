export const REFUSED_MS = 60_000;
/** A younger file probably has a process that will replace it. Settling it too would only add a row. */
const LEFT_MS = 5_000;
const MAX_TAKEN = 10_000;
const FILES_AT_ONCE = 100;

/** A spool's files. None ever changes, so whoever has settled one may delete it. */
export class SpoolFolder {
  readonly #fs = globalThis.process.getBuiltinModule("node:fs");
  readonly #path: string;
  /** The files that this process has written or is settling. */
  readonly #taken = new Set<string>();
  #refusedAt = new Map<string, number>();
  /** Each new file, with the one that it replaces. */
  #unsynced = new Map<string, string | undefined>();
  syncing?: Promise<void>;

  constructor(path: string) {
    const { R_OK, W_OK, X_OK } = this.#fs.constants;
    this.#fs.mkdirSync(path, { recursive: true });
    this.#fs.accessSync(path, R_OK | W_OK | X_OK);
    this.#path = this.#fs.realpathSync(path);
  }

  /** It outlasts a kill at once, since an exit hook cannot wait, and a power cut soon after. */
  write(text: string, replaces?: string): string {
    const name = `${this.#path}/${crypto.randomUUID()}`;
    try {
      this.#fs.writeFileSync(`${name}.draft`, text);
      this.#fs.renameSync(`${name}.draft`, `${name}.json`);
    } catch (error) {
      this.delete(`${name}.draft`);
      throw error;
    }
    this.#taken.add(`${name}.json`);
    this.#unsynced.set(`${name}.json`, replaces);
    this.syncing ??= this.#syncAll();
    return `${name}.json`;
  }

  async #syncAll(): Promise<void> {
    while (this.#unsynced.size > 0) {
      const [written, replaced] = [this.#unsynced, new Set(this.#unsynced.values())];
      this.#unsynced = new Map();
      for (const file of [...written.keys()].filter((it) => !replaced.has(it))) {
        await this.#sync(file, "r+");
      }
      if (globalThis.process.platform !== "win32") {
        await this.#sync(this.#path, "r");
      }
      for (const file of replaced) {
        this.delete(file);
      }
    }
    this.syncing = undefined;
  }

  async #sync(path: string, mode: string): Promise<void> {
    try {
      const handle = await this.#fs.promises.open(path, mode);
      await handle.sync().finally(() => handle.close());
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "ENOENT") {
        console.error(`tallyhall: ${path} may not outlast a power cut: ${error}`);
      }
    }
  }

  has(file: string): Promise<boolean> {
    return new Promise((resolve) => this.#fs.access(file, (error) => resolve(!error)));
  }

  /** One that stays is settled again, which bills nothing. */
  delete(file?: string): void {
    if (file) {
      this.#fs.unlink(file, () => this.#taken.delete(file));
    }
  }

  /** For a file that must not outlast an exit. */
  deleteNow(file?: string): void {
    if (file) {
      try {
        this.#fs.unlinkSync(file);
      } catch {
        // Another process may have settled it.
      }
      this.#taken.delete(file);
    }
  }

  /** Says whether it was refused before. */
  refused(file: string): boolean {
    const isRepeat = this.#refusedAt.has(file);
    this.#refusedAt.set(file, performance.now());
    this.#taken.delete(file);
    return isRepeat;
  }

  /** Takes up what other processes have left, and refused bills again. */
  async scan(take: (text: string, file: string) => void): Promise<void> {
    const { readdir, readFile, stat } = this.#fs.promises;
    const names = await readdir(this.#path).catch(() => []);
    const files = new Set(
      names.filter((it) => it.endsWith(".json")).map((it) => `${this.#path}/${it}`),
    );
    this.#refusedAt = new Map([...this.#refusedAt].filter(([file]) => files.has(file)));
    const room = MAX_TAKEN - [...files].filter((file) => this.#taken.has(file)).length;
    const rests = (file: string) => performance.now() - (this.#refusedAt.get(file) ?? -REFUSED_MS);
    const due = [...files].filter((file) => !this.#taken.has(file) && rests(file) >= REFUSED_MS);
    const takeIfLeft = async (file: string) => {
      if (Date.now() - (await stat(file)).mtimeMs > LEFT_MS) {
        const text = await readFile(file, "utf8");
        this.#taken.add(file);
        take(text, file);
      }
    };
    for (let first = 0; first < Math.min(due.length, room); first += FILES_AT_ONCE) {
      // Another process may have settled some.
      await Promise.allSettled(
        due.slice(first, Math.min(first + FILES_AT_ONCE, room)).map(takeIfLeft),
      );
    }
  }
}
