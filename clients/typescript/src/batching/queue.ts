/** First in, first out. An array's own `shift` copies the rest once the array is large. */
export class Queue<Item> {
  #items: Item[] = [];
  #head = 0;

  get size(): number {
    return this.#items.length - this.#head;
  }

  get first(): Item | undefined {
    return this.#items[this.#head];
  }

  get last(): Item | undefined {
    return this.size > 0 ? this.#items.at(-1) : undefined;
  }

  removeLast(): void {
    this.#items.pop();
  }

  push(item: Item): void {
    this.#items.push(item);
  }

  removeFirst(): void {
    if (2 * ++this.#head >= this.#items.length) {
      this.#items = this.#items.slice(this.#head);
      this.#head = 0;
    }
  }

  retain(isKept: (item: Item) => boolean): void {
    this.#items = this.#items.slice(this.#head).filter(isKept);
    this.#head = 0;
  }
}
