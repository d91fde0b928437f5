import { unlessAborted } from "./runtime.js";

export type Source<T> = ReadableStream<T> | AsyncIterable<T>;

/** What a returned stream needs of its scope. */
export interface StreamScope {
  signal: AbortSignal;
  /** Resolves once there is room for a further chunk. */
  room(): Promise<void>;
  end(succeeded: boolean): Promise<void>;
}

/** Reads only as far as its own reader does. */
export function keptOpen<T>(
  source: Source<T>,
  each: ((chunk: T) => unknown) | undefined,
  scope: StreamScope,
): ReadableStream<T> {
  const { next, cancel } = readerOf(source);
  let ending: Promise<void> | undefined;
  const end = (succeeded: boolean) => {
    // An iterator returns only after its next chunk, which is not waited for.
    Promise.resolve()
      .then(cancel)
      .catch(() => {});
    ending ??= scope.end(succeeded);
    return ending;
  };
  const pull = async (reader: ReadableStreamDefaultController<T>) => {
    try {
      await scope.room();
      const { done, value } = await unlessAborted(next(), scope.signal);
      if (done) {
        await end(true);
        reader.close();
      } else {
        await each?.(value as T);
        reader.enqueue(value as T);
      }
    } catch (failure) {
      await end(false);
      throw failure;
    }
  };
  return new ReadableStream({ pull, cancel: () => end(true) }, { highWaterMark: 0 });
}

function readerOf<T>(source: Source<T>): {
  next(): Promise<{ done?: boolean; value?: T }>;
  cancel(): unknown;
} {
  if ("getReader" in source) {
    const reader = source.getReader();
    return { next: () => reader.read(), cancel: () => reader.cancel() };
  }
  const chunks = source[Symbol.asyncIterator]();
  return { next: () => chunks.next(), cancel: () => chunks.return?.() };
}
